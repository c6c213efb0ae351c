//! Makes up a value of any type, by posing as a deserializer.
//!
//! Every option is present, every list has one item, and each number follows from its field's name.
//! Every enum takes its first variant, unless a path of variants says otherwise.

use std::any::type_name;

use serde::de::{
    self, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor, value::Error,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What was met on the way through one value.
#[derive(Default)]
pub struct Trace {
    /// The variants to take, one for each enum in the order of meeting them.
    pub path: Vec<String>,
    pub forks: Vec<Fork>,
    /// The names of the structs.
    pub structs: Vec<&'static str>,
    /// A hash of the fields' names and widths, since bytes alone may not show that two flags were swapped.
    pub layout: u64,
}

pub struct Fork {
    /// Tells this enum from every other, and one instance of a generic one from the next.
    pub id: &'static str,
    pub variants: &'static [&'static str],
    pub taken: &'static str,
}

pub struct Sampler<'a> {
    pub trace: &'a mut Trace,
    /// Stands for the field that is being made.
    pub seed: u64,
}

impl Sampler<'_> {
    fn inner(&mut self, name: &[u8]) -> Sampler<'_> {
        Sampler { seed: xxh3_64_with_seed(name, self.seed), trace: self.trace }
    }

    fn leaf(self, kind: &str) -> u64 {
        self.trace.layout = xxh3_64_with_seed(kind.as_bytes(), self.trace.layout ^ self.seed);
        // Never zero, and too large for one byte of a varint.
        self.seed % 1000 + 128
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.leaf(stringify!($type)) as $type)
        }
    )*};
}

impl<'de> Deserializer<'de> for Sampler<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64,
    }

    serde::forward_to_deserialize_any! { i8 i16 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("there are no samples of {}", type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.leaf("bool").is_multiple_of(2))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // Some text has to be an endpoint.
        visitor.visit_string(format!("h:{}", self.leaf("text")))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.leaf("bytes").to_string().into())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.inner(b"some"))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace.structs.push(name);
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace.structs.push(name);
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, ["item"].into_iter()))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, (0..len).map(|place| place.to_string())))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace.structs.push(name);
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self, ["key"].into_iter()))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.trace.structs.push(name);
        self.struct_variant(fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let wanted = self.trace.path.get(self.trace.forks.len()).map_or(variants[0], |it| it);
        let taken = variants.iter().find(|it| **it == wanted);
        let taken = *taken.ok_or_else(|| de::Error::unknown_variant(wanted, variants))?;
        self.trace.forks.push(Fork { id: type_name::<V::Value>(), variants, taken });
        visitor.visit_enum(Variant(self, taken))
    }
}

/// The parts of a struct, a tuple, a list or a map, by name.
struct Items<'a, I>(Sampler<'a>, I);

impl<'de, I: Iterator<Item: AsRef<[u8]>>> SeqAccess<'de> for Items<'_, I> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        item: T,
    ) -> Result<Option<T::Value>, Error> {
        self.1.next().map(|name| item.deserialize(self.0.inner(name.as_ref()))).transpose()
    }
}

impl<'de, I: Iterator<Item: AsRef<[u8]>>> MapAccess<'de> for Items<'_, I> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        key: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(key)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, value: V) -> Result<V::Value, Error> {
        value.deserialize(self.0.inner(b"value"))
    }
}

struct Variant<'a>(Sampler<'a>, &'static str);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Sampler<'a>;

    fn variant_seed<V: DeserializeSeed<'de>>(
        self,
        tag: V,
    ) -> Result<(V::Value, Sampler<'a>), Error> {
        Ok((tag.deserialize(self.1.into_deserializer())?, self.0))
    }
}

impl<'de> VariantAccess<'de> for Sampler<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, inner: T) -> Result<T::Value, Error> {
        inner.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, fields.iter()))
    }
}
