//! Numbers the places in a type where values occur, in the order in which they are first met.
//!
//! The encoder and the decoder walk a value alike, so they number its fields alike.

/// A place in a message's type, such as "the end of a lease of a task's cell". All elements of a
/// sequence share one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Field(u32);

impl Field {
    /// Each field has two columns, because a number's first byte is unlike its others.
    pub fn head_column(self) -> usize {
        2 * self.0 as usize
    }

    pub fn tail_column(self) -> usize {
        self.head_column() + 1
    }
}

/// The root is nobody's child or sibling, so it stands for "none yet".
#[derive(Default)]
struct Place {
    child: Field,
    sibling: Field,
    last_number: u64,
    last_byte: u8,
}

pub struct Fields {
    places: Vec<Place>,
    pub current: Field,
}

impl Default for Fields {
    fn default() -> Self {
        Self { places: vec![Place::default()], current: Field::default() }
    }
}

impl Fields {
    /// The first member of the current field.
    #[inline]
    pub fn first(&mut self) -> Field {
        self.follow(self.current, |place| &mut place.child)
    }

    /// Moves there.
    #[inline]
    pub fn enter(&mut self) {
        self.current = self.first();
    }

    #[inline]
    pub fn after(&mut self, field: Field) -> Field {
        self.follow(field, |place| &mut place.sibling)
    }

    /// Moves to the contents of this variant of the current field.
    #[inline]
    pub fn enter_variant(&mut self, index: u32) {
        let first = self.first();
        self.current = (0..index).fold(first, |field, _| self.after(field));
    }

    /// The number that was last written in the current field, or 0.
    #[inline]
    pub fn last_number(&mut self) -> &mut u64 {
        &mut self.places[self.current.0 as usize].last_number
    }

    /// The same of the last byte, length or variant.
    #[inline]
    pub fn last_byte(&mut self) -> &mut u8 {
        &mut self.places[self.current.0 as usize].last_byte
    }

    /// Whether the current field comes right after `field` in a struct.
    #[inline]
    pub fn follows(&self, field: Field) -> bool {
        self.current != Field::default() && self.places[field.0 as usize].sibling == self.current
    }

    #[inline]
    fn follow(&mut self, from: Field, link: impl Fn(&mut Place) -> &mut Field) -> Field {
        let fresh = Field(self.places.len() as u32);
        let target = link(&mut self.places[from.0 as usize]);
        if *target != Field::default() {
            return *target;
        }
        *target = fresh;
        self.places.push(Place::default());
        fresh
    }
}

/// The first byte that a value most often has.
#[derive(Clone, Copy)]
pub enum Likely {
    Zero,
    /// That of the last value in its field.
    Last,
}

impl Likely {
    #[inline]
    pub fn byte(self, fields: &mut Fields) -> u8 {
        match self {
            Self::Zero => 0,
            Self::Last => *fields.last_byte(),
        }
    }
}

/// Walks the members of a struct or a tuple, or the elements of a sequence or a map.
pub struct Members {
    first: Field,
    previous: Option<Field>,
    shape: Shape,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    /// Each member has a field of its own.
    Record,
    /// All share one.
    List,
    /// Keys share one, and values another.
    Map,
}

impl Shape {
    /// serde calls arrays tuples, and only their length tells them apart.
    pub fn of_tuple(length: usize) -> Self {
        if length > 4 { Self::List } else { Self::Record }
    }
}

impl Members {
    #[inline]
    pub fn of(fields: &mut Fields, shape: Shape) -> Self {
        Self { first: fields.first(), previous: None, shape }
    }

    /// Moves to the next member's field.
    #[inline]
    pub fn advance(&mut self, fields: &mut Fields) {
        fields.current = match (self.shape, self.previous) {
            (Shape::Record, Some(previous)) => fields.after(previous),
            (Shape::Map, Some(key)) if key == self.first => fields.after(key),
            _ => self.first,
        };
        self.previous = Some(fields.current);
    }
}
