//! The writing half of the format.

use std::fmt::Display;

use serde::Serialize;
use serde::ser::{self, Error as _};

use super::Memory;
use super::fields::{Field, Likely, Members, Shape};
use super::ids::{self, Spelling, recurs};
use super::recent::HashBytes;

type Outcome<T = ()> = Result<T, Stop>;

#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error("too long for rows")]
    TooLong,
    #[error("{0}")]
    Unsupported(Box<str>),
}

impl ser::Error for Stop {
    fn custom<T: Display>(reason: T) -> Self {
        Self::Unsupported(reason.to_string().into())
    }
}

pub struct Encoder<'m> {
    memory: &'m mut Memory,
    /// Empty while it writes columns.
    rows: Vec<u8>,
    columns: Vec<Vec<u8>>,
    longest: usize,
    /// In rows, flags are gathered in a byte that comes before what they describe. This is where
    /// that byte is, and its next bit, or 0 if it is full.
    flags: (usize, u8),
}

impl<'m> Encoder<'m> {
    pub fn rows(memory: &'m mut Memory, first_byte: u8, longest: usize) -> Self {
        let mut rows = Vec::with_capacity(256);
        rows.push(first_byte);
        Self { rows, longest, ..Self::columns(memory) }
    }

    pub fn columns(memory: &'m mut Memory) -> Self {
        memory.fields.current = Field::default();
        Self { memory, rows: Vec::new(), columns: Vec::new(), longest: usize::MAX, flags: (0, 0) }
    }

    pub fn into_rows(self) -> Vec<u8> {
        self.rows
    }

    pub fn into_columns(self) -> Vec<Vec<u8>> {
        self.columns
    }

    #[inline]
    fn is_rows(&self) -> bool {
        !self.rows.is_empty()
    }

    #[inline]
    fn column(&mut self, index: usize) -> &mut Vec<u8> {
        if self.is_rows() {
            return &mut self.rows;
        } else if index >= self.columns.len() {
            self.columns.resize_with(index + 1, Vec::new);
        }
        &mut self.columns[index]
    }

    #[inline]
    fn head(&mut self) -> &mut Vec<u8> {
        self.column(self.memory.fields.current.head_column())
    }

    #[inline]
    fn tail(&mut self) -> &mut Vec<u8> {
        self.column(self.memory.fields.current.tail_column())
    }

    #[inline]
    fn flag(&mut self, value: bool) {
        if !self.is_rows() {
            return self.head().push(value.into());
        } else if self.flags.1 == 0 {
            self.flags = (self.rows.len(), 1);
            self.rows.push(0);
        }
        self.rows[self.flags.0] |= self.flags.1 * u8::from(value);
        self.flags.1 <<= 1;
    }

    /// Rows leave out a byte that is the likely one.
    #[inline]
    fn byte(&mut self, value: u8, likely: Likely) {
        if self.is_rows() {
            let is_unlikely = value != likely.byte(&mut self.memory.fields);
            *self.memory.fields.last_byte() = value;
            self.flag(is_unlikely);
            if !is_unlikely {
                return;
            }
        }
        self.head().push(value);
    }

    #[inline]
    fn varint(&mut self, mut value: u64, likely: Likely) {
        let low_bits = |value: u64| (value & 0x7f) as u8 | u8::from(value > 0x7f) << 7;
        self.byte(low_bits(value), likely);
        while value > 0x7f {
            value >>= 7;
            self.tail().push(low_bits(value));
        }
    }

    #[inline]
    fn difference(&mut self, value: u64) -> Outcome {
        let mut step = 0;
        self.memory.ids.predict(&mut self.memory.fields, |likely| {
            step = value.wrapping_sub(likely) as i64;
            value
        });
        self.varint((step << 1 ^ step >> 63) as u64, Likely::Zero);
        Ok(())
    }

    /// An element mostly takes a byte or more, so this is where long rows are given up.
    #[inline]
    fn length(&mut self, length: Option<usize>) -> Outcome {
        let length = length.ok_or_else(|| Stop::custom("a sequence must know its length"))?;
        self.varint(length as u64, Likely::Last);
        self.has_room_for(length)
    }

    #[inline]
    fn has_room_for(&self, bytes: usize) -> Outcome {
        if self.rows.len() + bytes > self.longest { Err(Stop::TooLong) } else { Ok(()) }
    }

    fn bytes(&mut self, value: &[u8]) -> Outcome {
        self.length(Some(value.len()))?;
        self.memory.fields.enter();
        self.head().extend_from_slice(value);
        Ok(())
    }

    fn text(&mut self, text: &[u8]) -> Outcome {
        let nearest @ (slot, shared) = self.memory.texts.nearest(text);
        self.memory.texts.remember(text, nearest);
        self.byte(slot, Likely::Last);
        self.memory.fields.enter();
        self.varint(shared as u64, Likely::Last);
        self.memory.fields.enter();
        self.bytes(&text[shared..])
    }

    fn hash(&mut self, hash: &HashBytes) {
        let slot = self.memory.hashes.remember(hash);
        self.flag(slot.is_some());
        self.rows.extend_from_slice(slot.as_ref().map_or(&hash[..], |slot| slot));
    }

    fn recurring(&mut self, spelling: &Spelling) {
        let Memory { ids, fields, .. } = self.memory;
        if let Some(place) = ids.find(spelling, fields) {
            let code = ids.code(place, fields);
            ids.used(place, fields);
            return self.varint(code, Likely::Last);
        }
        let place = ids.add(spelling);
        ids.used(place, fields);
        self.varint(ids::NEW, Likely::Last);
        self.memory.fields.enter();
        self.varint(spelling.len() as u64, Likely::Last);
        self.tail().extend_from_slice(spelling);
    }

    #[inline]
    fn variant(&mut self, index: u32) {
        self.varint(index.into(), Likely::Last);
        self.memory.fields.enter_variant(index);
    }

    #[inline]
    fn compound(&mut self, shape: Shape) -> Outcome<Compound<'_, 'm>> {
        let members = Members::of(&mut self.memory.fields, shape);
        Ok(Compound { encoder: self, members })
    }
}

fn spell<T: Serialize + ?Sized>(value: &T, spelling: &mut Spelling) -> Outcome {
    let mut buffer = [0; 32];
    spelling.extend_from_slice(postcard::to_slice(value, &mut buffer).map_err(Stop::custom)?);
    Ok(())
}

macro_rules! differences {
    ($($method:ident: $type:ty),*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Outcome {
            self.difference(value as u64)
        }
    )*};
}

impl<'a, 'm> ser::Serializer for &'a mut Encoder<'m> {
    type Ok = ();
    type Error = Stop;
    type SerializeSeq = Compound<'a, 'm>;
    type SerializeTuple = Compound<'a, 'm>;
    type SerializeTupleStruct = Compound<'a, 'm>;
    type SerializeTupleVariant = Compound<'a, 'm>;
    type SerializeMap = Compound<'a, 'm>;
    type SerializeStruct = Struct<'a, 'm>;
    type SerializeStructVariant = Compound<'a, 'm>;

    differences!(serialize_u32: u32, serialize_u64: u64, serialize_char: char);
    differences!(serialize_i8: i8, serialize_i16: i16, serialize_i32: i32, serialize_i64: i64);

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_bool(self, value: bool) -> Outcome {
        self.flag(value);
        Ok(())
    }

    #[inline]
    fn serialize_u8(self, value: u8) -> Outcome {
        self.byte(value, Likely::Last);
        Ok(())
    }

    /// These are mostly nodes, where a difference means nothing unless it is zero.
    #[inline]
    fn serialize_u16(self, value: u16) -> Outcome {
        let last = std::mem::replace(self.memory.fields.last_number(), value.into());
        self.memory.ids.last_node = value;
        self.varint(if last == value.into() { 0 } else { u64::from(value) + 1 }, Likely::Zero);
        Ok(())
    }

    fn serialize_f32(self, value: f32) -> Outcome {
        self.difference(value.to_bits().into())
    }

    fn serialize_f64(self, value: f64) -> Outcome {
        self.difference(value.to_bits())
    }

    fn serialize_str(self, value: &str) -> Outcome {
        if self.is_rows() { self.text(value.as_bytes()) } else { self.bytes(value.as_bytes()) }
    }

    fn serialize_bytes(self, value: &[u8]) -> Outcome {
        let hash = <&HashBytes>::try_from(value).ok().filter(|_| self.is_rows());
        self.flag(hash.is_some());
        match hash {
            Some(hash) => self.hash(hash),
            None => self.bytes(value)?,
        }
        Ok(())
    }

    #[inline]
    fn serialize_none(self) -> Outcome {
        self.serialize_bool(false)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Outcome {
        self.serialize_bool(true)?;
        self.memory.fields.enter();
        value.serialize(self)
    }

    fn serialize_unit(self) -> Outcome {
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Outcome {
        Ok(())
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Outcome {
        self.varint(index.into(), Likely::Last);
        Ok(())
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, value: &T) -> Outcome {
        if !recurs(name) {
            return value.serialize(self);
        }
        let mut spelling = Spelling::new();
        spell(value, &mut spelling)?;
        self.recurring(&spelling);
        Ok(())
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Outcome {
        self.variant(index);
        value.serialize(self)
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Outcome<Compound<'a, 'm>> {
        self.length(length)?;
        self.compound(Shape::List)
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Outcome<Compound<'a, 'm>> {
        self.compound(Shape::of_tuple(length))
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Outcome<Compound<'a, 'm>> {
        self.compound(Shape::Record)
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        index: u32,
        _: &str,
        _: usize,
    ) -> Outcome<Compound<'a, 'm>> {
        self.variant(index);
        self.compound(Shape::Record)
    }

    fn serialize_map(self, length: Option<usize>) -> Outcome<Compound<'a, 'm>> {
        self.length(length)?;
        self.compound(Shape::Map)
    }

    #[inline]
    fn serialize_struct(self, name: &str, _: usize) -> Outcome<Struct<'a, 'm>> {
        self.has_room_for(0)?;
        if recurs(name) {
            return Ok(Struct::Recurring(self, Spelling::new()));
        }
        self.compound(Shape::Record).map(Struct::Plain)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        variant: &'static str,
        length: usize,
    ) -> Outcome<Compound<'a, 'm>> {
        self.serialize_tuple_variant(name, index, variant, length)
    }
}

pub struct Compound<'a, 'm> {
    encoder: &'a mut Encoder<'m>,
    members: Members,
}

impl Compound<'_, '_> {
    #[inline]
    fn member<T: Serialize + ?Sized>(&mut self, value: &T) -> Outcome {
        self.members.advance(&mut self.encoder.memory.fields);
        value.serialize(&mut *self.encoder)
    }
}

macro_rules! compounds {
    ($($trait:ident { $($method:ident($($key:ty)?)),* })*) => {$(
        impl ser::$trait for Compound<'_, '_> {
            type Ok = ();
            type Error = Stop;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $key,)? value: &T) -> Outcome {
                    self.member(value)
                }
            )*

            #[inline]
            fn end(self) -> Outcome {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStructVariant { serialize_field(&'static str) }
}

pub enum Struct<'a, 'm> {
    Plain(Compound<'a, 'm>),
    Recurring(&'a mut Encoder<'m>, Spelling),
}

impl ser::SerializeStruct for Struct<'_, '_> {
    type Ok = ();
    type Error = Stop;

    #[inline]
    fn serialize_field<T: Serialize + ?Sized>(&mut self, _: &'static str, value: &T) -> Outcome {
        match self {
            Self::Plain(compound) => compound.member(value),
            Self::Recurring(_, spelling) => spell(value, spelling),
        }
    }

    #[inline]
    fn end(self) -> Outcome {
        if let Self::Recurring(encoder, spelling) = self {
            encoder.recurring(&spelling);
        }
        Ok(())
    }
}
