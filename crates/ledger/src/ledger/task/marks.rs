//! Facts about a run that, once true, stay true.

use serde::{Deserialize, Serialize};

/// A set of such facts. Those of a result are named here. Those of a run that gave none are read
/// and written as a [`Failure`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "MarksByte", from = "MarksByte")]
pub struct Marks(u16);

impl Marks {
    pub const NONE: Self = Self(0);
    /// Two nodes took copy tokens for its output.
    pub const SAVED: Self = Self(1 << 0);
    /// Its inputs are all raw or accepted.
    pub const GROUNDED: Self = Self(1 << 1);
    /// It can never be accepted: it, or one of its inputs, differs from an accepted result.
    pub const REFUSED: Self = Self(1 << 2);
    /// It may never be grounded, so until it is, the task runs again. Its votes stand.
    pub const PASSED_OVER: Self = Self(1 << 3);
    /// A release took its bytes before it was judged, or its node lost them after a claim gave up on it.
    pub const DELETED: Self = Self(1 << 4);
    /// It was gathered without an input that exists.
    pub const SHORT: Self = Self(1 << 5);
    /// Its task is flagged, and its plan, or every fleet file, lets no other node run that.
    pub const SOLE_HOST: Self = Self(1 << 13);

    const FAILED: Self = Self(1 << 6);
    const ON_FINAL_INPUTS: Self = Self(1 << 7);
    /// Of a lost run, whose inputs do not matter.
    const BY_CHANCE: Self = Self::ON_FINAL_INPUTS;
    const LOST: Self = Self(1 << 8);
    const NO_ROOM: Self = Self(1 << 9);
    const TOO_LARGE: Self = Self(1 << 10);
    const EXCUSED: Self = Self(1 << 11);
    const RETRIED: Self = Self(1 << 12);

    /// Whether it has any of these.
    pub fn has(self, marks: Self) -> bool {
        self.0 & marks.0 != 0
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    /// `None` for a run that gave a result.
    pub fn failure(self) -> Option<Failure> {
        let causes = [
            (Self::TOO_LARGE, Cause::TooLarge),
            (Self::NO_ROOM, Cause::NoRoom),
            (Self::LOST, Cause::Lost),
            (Self::ON_FINAL_INPUTS, Cause::Program),
            (Self::FAILED, Cause::ProgramOrInput),
        ];
        if !self.has(Self::FAILED) {
            return None;
        }
        let (_, cause) = causes.into_iter().find(|&(mark, _)| self.has(mark))?;
        let (excused, retried) = (self.has(Self::EXCUSED), self.has(Self::RETRIED));
        let by_chance = cause == Cause::Lost && self.has(Self::BY_CHANCE);
        Some(Failure { cause, excused, retried, by_chance })
    }

    /// What is still worth knowing once the task is accepted.
    pub(super) fn lasting(self) -> Self {
        let of_result = Self(self.0 & (Self::REFUSED | Self::SHORT).0);
        if self.has(Self::RETRIED) { of_result | Self::FAILED | Self::RETRIED } else { of_result }
    }
}

impl std::ops::BitOr for Marks {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// A run that gave no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Failure {
    pub cause: Cause,
    /// The evidence shows that the task was not at fault.
    pub excused: bool,
    /// The task was given this attempt back.
    pub retried: bool,
    /// It was lost on a node that has since gone down without the task too.
    pub by_chance: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Its program failed, on inputs that were all raw or accepted when it began.
    Program,
    /// Its program failed, on an input that could still be refused.
    ProgramOrInput,
    /// Its node went down, or could not carry it out.
    Lost,
    /// Its node had no room for the output.
    NoRoom,
    /// The output would not fit if the node were empty.
    TooLarge,
}

impl Cause {
    pub fn is_lack_of_room(self) -> bool {
        matches!(self, Self::NoRoom | Self::TooLarge)
    }
}

impl Failure {
    pub fn of(cause: Cause) -> Self {
        Self { cause, excused: false, retried: false, by_chance: false }
    }

    /// Whether it uses up one of the task's attempts.
    pub fn counts(self) -> bool {
        !self.excused && !self.retried
    }
}

impl From<Failure> for Marks {
    fn from(Failure { cause, excused, retried, by_chance }: Failure) -> Self {
        let cause = match cause {
            Cause::Program => Self::ON_FINAL_INPUTS,
            Cause::ProgramOrInput => Self::NONE,
            Cause::Lost if by_chance => Self::LOST | Self::BY_CHANCE,
            Cause::Lost => Self::LOST,
            Cause::NoRoom => Self::NO_ROOM,
            Cause::TooLarge => Self::TOO_LARGE,
        };
        let given = |is_so, mark| if is_so { mark } else { Self::NONE };
        Self::FAILED | cause | given(excused, Self::EXCUSED) | given(retried, Self::RETRIED)
    }
}

/// Marks as one byte, whose lowest bit says whether the run failed, and so what the others mean.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MarksByte(pub u8);

impl MarksByte {
    const OF_RESULT: &[(u8, Marks)] = &[
        (2, Marks::SAVED),
        (4, Marks::GROUNDED),
        (8, Marks::REFUSED),
        (16, Marks::PASSED_OVER),
        (32, Marks::SOLE_HOST),
        (64, Marks::DELETED),
        (128, Marks::SHORT),
    ];
    /// Those that take two bits come first.
    const OF_FAILURE: &[(u8, Marks)] = &[
        (64 | 4, Marks::TOO_LARGE),
        (1, Marks::FAILED),
        (4, Marks::ON_FINAL_INPUTS),
        (8, Marks::RETRIED),
        (16, Marks::EXCUSED),
        (32, Marks::LOST),
        (64, Marks::NO_ROOM),
    ];
}

impl From<MarksByte> for Marks {
    fn from(MarksByte(mut byte): MarksByte) -> Self {
        let mut marks = Self::NONE;
        for &(bits, mark) in
            if byte & 1 == 1 { MarksByte::OF_FAILURE } else { MarksByte::OF_RESULT }
        {
            if byte & bits == bits {
                (byte, marks) = (byte & !bits, marks | mark);
            }
        }
        marks
    }
}

impl From<Marks> for MarksByte {
    fn from(marks: Marks) -> Self {
        let meanings = if marks.has(Marks::FAILED) { Self::OF_FAILURE } else { Self::OF_RESULT };
        Self(meanings.iter().filter(|(_, mark)| marks.has(*mark)).fold(0, |all, it| all | it.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bits_that_a_byte_shares_are_told_apart() {
        let read = |byte| Marks::from(MarksByte(byte));
        assert_eq!(read(64 | 8 | 4), Marks::DELETED | Marks::REFUSED | Marks::GROUNDED);
        let too_large = Failure { retried: true, ..Failure::of(Cause::TooLarge) };
        assert_eq!(read(64 | 8 | 4 | 1), too_large.into());
        assert_eq!(read(4 | 1), Failure::of(Cause::Program).into());
        assert_eq!(
            read(32 | 4 | 1),
            Failure { by_chance: true, ..Failure::of(Cause::Lost) }.into()
        );
        assert_eq!(read(16), Marks::PASSED_OVER);
        let unused = |byte| if byte & 1 == 0 { 0 } else { 2 | 128 };
        for byte in (0..=u8::MAX).filter(|&byte| byte & unused(byte) == 0) {
            assert_eq!(MarksByte::from(read(byte)).0, byte);
        }
    }
}
