// A baton tumbles over a wooden floor, past a marble and a glass ball, as the camera goes round.
#version 3.7;
global_settings { assumed_gamma 1.0 max_trace_level 8 }
camera { location <0, 2.6, -7> right x * image_width / image_height look_at y angle 55 rotate 360 * clock * y }
light_source { <-6, 9, -5> rgb 1.1 area_light 2 * x, 2 * z, 5, 5 }
sky_sphere { pigment { gradient y color_map { [0 rgb <0.8, 0.85, 0.9>] [0.5 rgb <0.2, 0.4, 0.8>] } } }

plane { y, 0
  pigment { image_map { png "texture2.png" interpolate 2 } rotate 90 * x scale <8, 1, 4> }
  finish { reflection 0.1 }
}
sphere { 0, 1
  pigment { image_map { png "texture1.png" map_type 1 interpolate 2 } }
  finish { specular 0.8 reflection 0.1 }
  translate <-2, 1, 0>
}
sphere { <2, 0.8, 0>, 0.8
  pigment { rgbf 0.95 }
  finish { specular 1 roughness 0.002 reflection 0.1 }
  interior { ior 1.5 }
}
cylinder { -y, y, 0.2
  pigment { image_map { png "texture3.png" map_type 2 interpolate 2 } }
  finish { specular 0.4 }
  rotate 720 * clock * z
  translate 1.6 * y
}
