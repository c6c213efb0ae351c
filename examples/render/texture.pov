// Paints one texture for each frame number. The shot reads them back as images.
#version 3.7;
global_settings { assumed_gamma 1.0 }
camera { orthographic location -z look_at 0 right 2 * x up y }

plane { z, 0
  #switch (frame_number)
    #case (1)
      pigment { agate scale 0.3 color_map { [0 rgb <0.02, 0.1, 0.5>] [0.6 rgb <0.2, 0.6, 0.8>] [1 rgb 1] } }
    #break
    #case (2)
      pigment { wood turbulence 0.2 scale <0.5, 0.06, 1> color_map { [0 rgb <0.5, 0.25, 0.08>] [1 rgb <0.2, 0.08, 0.02>] } }
    #break
    #else
      pigment { brick rgb 0.8, rgb <0.6, 0.08, 0.04> scale 0.03 translate 0.05 * z }
  #end
  finish { emission 1 diffuse 0 ambient 0 }
}
