//! The reading half of the format. No input makes it panic, or allocate past its budget.

use postcard::de_flavors::Flavor;
use serde::de::value::U32Deserializer;
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, Visitor};
use smallvec::SmallVec;

use super::Memory;
use super::fields::{Field, Likely, Members, Shape};
use super::ids::{self, Spelling, recurs};
use super::recent::HashBytes;
use crate::wire::{MAX_DECODED_BYTES, Malformed};

/// What it takes to remember one id, and what followed it in a few fields.
const ID_BYTES: usize = 256;
/// No id is spelled with more.
const SPELLING_BYTES: usize = 32;

type Outcome<T> = Result<T, Malformed>;

pub struct Decoder<'m, 'de> {
    memory: &'m mut Memory,
    /// What is left of each column. Rows are all in column 0.
    columns: SmallVec<[&'de [u8]; 1]>,
    is_rows: bool,
    /// The unread flags of the last byte of them, below a set bit.
    flags: u16,
    /// Bytes of memory that the value may still take.
    budget: usize,
}

impl<'m, 'de> Decoder<'m, 'de> {
    pub fn rows(memory: &'m mut Memory, rows: &'de [u8]) -> Self {
        Self { is_rows: true, columns: [rows].into(), ..Self::columns(memory, Vec::new()) }
    }

    pub fn columns(memory: &'m mut Memory, columns: Vec<&'de [u8]>) -> Self {
        memory.fields.current = Field::default();
        let (columns, budget) = (columns.into(), MAX_DECODED_BYTES);
        Self { memory, columns, is_rows: false, flags: 1, budget }
    }

    /// Reads a value that uses every byte.
    pub fn whole<T: Deserialize<'de>>(mut self) -> Outcome<T> {
        let value = T::deserialize(&mut self)?;
        let used_up = self.columns.iter().all(|column| column.is_empty());
        if used_up { Ok(value) } else { Err(Malformed::too_long()) }
    }

    #[inline]
    fn spend(&mut self, bytes: usize) -> Outcome<()> {
        let left = self.budget.checked_sub(bytes);
        self.budget = left.ok_or_else(|| Malformed::because("it takes too much memory"))?;
        Ok(())
    }

    #[inline]
    fn take(&mut self, column: usize, length: usize) -> Outcome<&'de [u8]> {
        let column = self.columns.get_mut(if self.is_rows { 0 } else { column });
        column.and_then(|column| column.split_off(..length)).ok_or_else(Malformed::cut_short)
    }

    #[inline]
    fn head(&mut self, length: usize) -> Outcome<&'de [u8]> {
        self.take(self.memory.fields.current.head_column(), length)
    }

    #[inline]
    fn flag(&mut self) -> Outcome<bool> {
        if !self.is_rows {
            return self.head(1)?[0].try_into().map_err(Malformed::because);
        } else if self.flags == 1 {
            self.flags = 1 << u8::BITS | u16::from(self.head(1)?[0]);
        }
        let flag = self.flags & 1 == 1;
        self.flags >>= 1;
        Ok(flag)
    }

    #[inline]
    fn byte(&mut self, likely: Likely) -> Outcome<u8> {
        let is_written = !self.is_rows || self.flag()?;
        let byte = if is_written { self.head(1)?[0] } else { likely.byte(&mut self.memory.fields) };
        *self.memory.fields.last_byte() = byte;
        Ok(byte)
    }

    #[inline]
    fn varint<T: TryFrom<u64>>(&mut self, likely: Likely) -> Outcome<T> {
        let mut byte = self.byte(likely)?;
        let (mut value, mut shift) = (u64::from(byte & 0x7f), 7);
        while byte > 0x7f {
            byte = self.take(self.memory.fields.current.tail_column(), 1)?[0];
            value |= u64::from(byte & 0x7f).checked_shl(shift).ok_or_else(out_of_range)?;
            shift += 7;
        }
        value.try_into().map_err(|_| out_of_range())
    }

    #[inline]
    fn difference(&mut self) -> Outcome<u64> {
        let code: u64 = self.varint(Likely::Zero)?;
        let step = code >> 1 ^ (code & 1).wrapping_neg();
        Ok(self.memory.ids.predict(&mut self.memory.fields, |likely| likely.wrapping_add(step)))
    }

    fn bytes(&mut self) -> Outcome<&'de [u8]> {
        let length = self.varint(Likely::Last)?;
        self.spend(length)?;
        self.memory.fields.enter();
        self.head(length)
    }

    fn text(&mut self) -> Outcome<Vec<u8>> {
        let slot = self.byte(Likely::Last)?;
        self.memory.fields.enter();
        let shared = self.varint(Likely::Last)?;
        self.spend(shared)?;
        self.memory.fields.enter();
        let rest = self.bytes()?;
        let texts = &mut self.memory.texts;
        let text = [texts.beginning(slot, shared).ok_or_else(out_of_range)?, rest].concat();
        texts.remember(&text, (slot, shared));
        Ok(text)
    }

    fn array<const N: usize>(&mut self) -> Outcome<[u8; N]> {
        self.head(N)?.try_into().map_err(Malformed::because)
    }

    fn hash(&mut self) -> Outcome<HashBytes> {
        if self.flag()? {
            let slot = self.array()?;
            return self.memory.hashes.get(slot).ok_or_else(out_of_range);
        }
        let hash = self.array()?;
        self.memory.hashes.remember(&hash);
        Ok(hash)
    }

    fn recurring(&mut self) -> Outcome<postcard::Deserializer<'de, Spelled>> {
        let (field, code) = (self.memory.fields.current, self.varint(Likely::Last)?);
        let place = if code == ids::NEW {
            self.spend(ID_BYTES)?;
            self.memory.fields.enter();
            let length = Some(self.varint(Likely::Last)?).filter(|&it| it <= SPELLING_BYTES);
            let tail = self.memory.fields.current.tail_column();
            let spelling = self.take(tail, length.ok_or_else(out_of_range)?)?;
            self.memory.fields.current = field;
            self.memory.ids.add(spelling)
        } else {
            self.memory.ids.place(code, &mut self.memory.fields).ok_or_else(out_of_range)?
        };
        self.memory.ids.used(place, &mut self.memory.fields);
        let spelling = self.memory.ids.spelling(place).ok_or_else(out_of_range)?;
        Ok(postcard::Deserializer::from_flavor(Spelled(spelling.clone().into_iter())))
    }

    #[inline]
    fn compound(&mut self, shape: Shape, left: usize) -> Compound<'_, 'm, 'de> {
        let members = Members::of(&mut self.memory.fields, shape);
        Compound { decoder: self, members, left, on_heap: false }
    }

    #[inline]
    fn collection(&mut self, shape: Shape) -> Outcome<Compound<'_, 'm, 'de>> {
        let length = self.varint(Likely::Last)?;
        Ok(Compound { on_heap: true, ..self.compound(shape, length) })
    }
}

/// Gives postcard an id that may have come in an earlier message, and so cannot be lent.
struct Spelled(<Spelling as IntoIterator>::IntoIter);

impl<'de> Flavor<'de> for Spelled {
    type Remainder = ();
    type Source = ();

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.0.next().ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn try_take_n(&mut self, _: usize) -> postcard::Result<&'de [u8]> {
        Err(postcard::Error::WontImplement)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cold]
fn out_of_range() -> Malformed {
    Malformed::because("a number is out of range")
}

/// serde's visitors refuse a number that their type cannot hold.
macro_rules! differences {
    ($visit:ident as $type:ty: $($method:ident),*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
            visitor.$visit(self.difference()? as $type)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'_, 'de> {
    type Error = Malformed;

    differences!(visit_u64 as u64: deserialize_u32, deserialize_u64);
    differences!(visit_i64 as i64: deserialize_i8, deserialize_i16, deserialize_i32, deserialize_i64);
    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Outcome<V::Value> {
        Err(Malformed::because("the format does not describe itself"))
    }

    #[inline]
    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_bool(self.flag()?)
    }

    #[inline]
    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_u8(self.byte(Likely::Last)?)
    }

    #[inline]
    fn deserialize_u16<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        if let Some(value) = self.varint::<u64>(Likely::Zero)?.checked_sub(1) {
            *self.memory.fields.last_number() = value;
        }
        self.memory.ids.last_node = *self.memory.fields.last_number() as u16;
        visitor.visit_u64(*self.memory.fields.last_number())
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_char(char::from_u32(self.difference()? as u32).ok_or_else(out_of_range)?)
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_f32(f32::from_bits(self.difference()? as u32))
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_f64(f64::from_bits(self.difference()?))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        if self.is_rows {
            return visitor.visit_string(self.text()?.try_into().map_err(Malformed::because)?);
        }
        visitor.visit_borrowed_str(str::from_utf8(self.bytes()?).map_err(Malformed::because)?)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        if self.flag()? {
            return visitor.visit_bytes(&self.hash()?);
        }
        visitor.visit_borrowed_bytes(self.bytes()?)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        self.deserialize_bytes(visitor)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        if !self.flag()? {
            return visitor.visit_none();
        }
        self.memory.fields.enter();
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Outcome<V::Value> {
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Outcome<V::Value> {
        if recurs(name) {
            return visitor
                .visit_newtype_struct(&mut self.recurring()?)
                .map_err(Malformed::because);
        }
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_seq(self.collection(Shape::List)?)
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Outcome<V::Value> {
        visitor.visit_seq(self.compound(Shape::of_tuple(length), length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Outcome<V::Value> {
        visitor.visit_seq(self.compound(Shape::Record, length))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Outcome<V::Value> {
        visitor.visit_map(self.collection(Shape::Map)?)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Outcome<V::Value> {
        if recurs(name) {
            let decoded = self.recurring()?.deserialize_struct(name, fields, visitor);
            return decoded.map_err(Malformed::because);
        }
        // It may be bound for a `Box` or an `Arc`, which no sequence would count.
        self.spend(size_of::<V::Value>())?;
        visitor.visit_seq(self.compound(Shape::Record, fields.len()))
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Outcome<V::Value> {
        visitor.visit_enum(self)
    }
}

struct Compound<'a, 'm, 'de> {
    decoder: &'a mut Decoder<'m, 'de>,
    members: Members,
    left: usize,
    on_heap: bool,
}

impl<'m, 'de> Compound<'_, 'm, 'de> {
    #[inline]
    fn member<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Outcome<T::Value> {
        if self.on_heap {
            self.decoder.spend(size_of::<T::Value>().max(1))?;
        }
        self.members.advance(&mut self.decoder.memory.fields);
        seed.deserialize(&mut *self.decoder)
    }
}

impl<'m, 'de> de::SeqAccess<'de> for Compound<'_, 'm, 'de> {
    type Error = Malformed;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Outcome<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.member(seed).map(Some)
    }

    /// Room is reserved on this hint, and the length is only the peer's word.
    fn size_hint(&self) -> Option<usize> {
        Some(self.left.min(4096))
    }
}

impl<'m, 'de> de::MapAccess<'de> for Compound<'_, 'm, 'de> {
    type Error = Malformed;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Outcome<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Outcome<V::Value> {
        self.member(seed)
    }
}

impl<'a, 'm, 'de> de::EnumAccess<'de> for &'a mut Decoder<'m, 'de> {
    type Error = Malformed;
    type Variant = Variant<'a, 'm, 'de>;

    #[inline]
    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Outcome<(T::Value, Self::Variant)> {
        let index = self.varint(Likely::Last)?;
        Ok((seed.deserialize(U32Deserializer::new(index))?, Variant { decoder: self, index }))
    }
}

pub struct Variant<'a, 'm, 'de> {
    decoder: &'a mut Decoder<'m, 'de>,
    /// One that the enum has.
    index: u32,
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_, 'de> {
    type Error = Malformed;

    fn unit_variant(self) -> Outcome<()> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Outcome<T::Value> {
        self.decoder.memory.fields.enter_variant(self.index);
        seed.deserialize(self.decoder)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Outcome<V::Value> {
        self.decoder.memory.fields.enter_variant(self.index);
        visitor.visit_seq(self.decoder.compound(Shape::Record, length))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Outcome<V::Value> {
        self.tuple_variant(fields.len(), visitor)
    }
}
