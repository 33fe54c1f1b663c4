//! Cuts a TOML plan between its blocks, into pieces that are each a TOML file.
//!
//! The parser holds a whole file as tokens, events and a tree, at some fifty times its size. Only
//! its lexer sees the whole plan, to tell a block's start from the inside of a string or comment.

use toml_parser::lexer::TokenKind;

use crate::Error;
use crate::source::Source;

pub(super) const BLOCKS_A_PIECE: usize = 256;
/// A piece also ends with the block that brings it past so many tokens, of which each takes 80 bytes.
const TOKENS_A_PIECE: usize = 100_000;
/// A value in a list takes three.
const MOST_TOKENS: usize = 3_000_000;

pub(super) struct Pieces<'s> {
    source: &'s Source,
    /// Where each piece but the first starts.
    cuts: Vec<Place>,
    /// The number of the first block of each of those.
    firsts: Vec<usize>,
    /// The most tokens of a block or of the plan's head, with where that starts.
    longest: (usize, usize),
    /// Where the list closes, if the blocks are written as `tasks = [{...}, ...]`.
    close: Option<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    offset: usize,
    lines_above: usize,
}

/// How far the start of a line has gone towards `[[tasks]]` or `tasks = [`.
#[derive(Clone, Copy)]
enum Line {
    Start,
    Bracket(usize),
    Brackets(usize),
    Header(usize),
    Key,
    Equals,
    /// Inside the list, and whether a block may start.
    List(bool),
    Other,
}

impl<'s> Pieces<'s> {
    pub fn of(source: &'s Source) -> Self {
        use TokenKind::*;
        let text = source.text();
        let (mut starts, mut close) = (Vec::new(), None);
        let (mut line, mut depth, mut in_tables) = (Line::Start, 0usize, false);
        let mut tokens = 0;
        for token in toml_parser::Source::new(text).lex() {
            tokens += 1;
            let (at, kind) = (token.span().start(), token.kind());
            let is_tasks =
                || matches!(&text[at..token.span().end()], "tasks" | "'tasks'" | "\"tasks\"");
            line = match (line, kind) {
                (_, Whitespace) => continue,
                (_, Newline) if depth == 0 => Line::Start,
                (Line::Start, LeftSquareBracket) => {
                    in_tables = true;
                    Line::Bracket(at)
                }
                (Line::Bracket(start), LeftSquareBracket) => Line::Brackets(start),
                (Line::Brackets(start), _) if is_tasks() => Line::Header(start),
                (Line::Header(start), RightSquareBracket) => {
                    starts.push((tokens, start));
                    Line::Other
                }
                (Line::Start, _) if !in_tables && is_tasks() => Line::Key,
                (Line::Key, Equals) => Line::Equals,
                (Line::Equals, LeftSquareBracket) => Line::List(true),
                (Line::List(_), Comma) if depth == 1 => Line::List(true),
                (Line::List(true), LeftCurlyBracket) if depth == 1 => {
                    starts.push((tokens, at));
                    Line::List(false)
                }
                // Any later block is an error, which the first piece shows.
                (Line::List(_), RightSquareBracket) if depth == 1 => {
                    close = Some(at);
                    break;
                }
                (Line::List(_), _) => line,
                _ => Line::Other,
            };
            match kind {
                LeftSquareBracket | LeftCurlyBracket => depth += 1,
                RightSquareBracket | RightCurlyBracket => depth = depth.saturating_sub(1),
                _ => {}
            }
        }
        if let Line::List(_) = line {
            close.get_or_insert(text.len());
        }
        let mut last = Place { offset: 0, lines_above: 0 };
        let mut place = |offset| {
            let lines = text.as_bytes()[last.offset..offset].iter().filter(|&&byte| byte == b'\n');
            last = Place { offset, lines_above: last.lines_above + lines.count() };
            last
        };
        let (mut firsts, mut first) = (Vec::new(), 0);
        for (block, (tokens, _)) in starts.iter().enumerate() {
            if block - first == BLOCKS_A_PIECE || tokens - starts[first].0 > TOKENS_A_PIECE {
                first = block;
                firsts.push(block);
            }
        }
        let cuts = firsts.iter().map(|&block| place(starts[block].1)).collect();
        let ends = starts.iter().map(|it| it.0).chain([tokens]);
        let lengths =
            [&(0, 0)].into_iter().chain(&starts).zip(ends).map(|(it, end)| (end - it.0, it.1));
        Self {
            source,
            cuts,
            firsts,
            longest: lengths.max().unwrap_or_default(),
            close: close.map(place),
        }
    }

    /// Refuses a block that would fill the memory by itself.
    pub fn check_lengths(&self) -> Result<(), Error> {
        let (tokens, start) = self.longest;
        if tokens <= MOST_TOKENS {
            return Ok(());
        }
        let line = 1 + self.source.text()[..start].matches('\n').count();
        Err(self
            .source
            .error(line, "this block is too long for TOML; use a range, or write it as JSON"))
    }

    /// Whether several may be parsed at once.
    pub fn are_small(&self) -> bool {
        self.longest.0 <= TOKENS_A_PIECE
    }

    /// The piece that has a block, and the block's number in it.
    pub fn place_of(&self, block: usize) -> (usize, usize) {
        let piece = self.firsts.partition_point(|&first| first <= block);
        (piece, block - piece.checked_sub(1).map_or(0, |before| self.firsts[before]))
    }

    pub fn count(&self) -> usize {
        self.cuts.len() + 1
    }

    /// The first piece has the plan's other keys too. Errors give the lines of the whole file.
    pub fn get(&self, piece: usize) -> Source {
        let whole = self.source.text();
        let start = piece.checked_sub(1).map(|before| self.cuts[before]);
        let end = self.cuts.get(piece).copied().or(self.close);
        let own = &whole[start.map_or(0, |s| s.offset)..end.map_or(whole.len(), |e| e.offset)];
        let text = match (start, end.zip(self.close)) {
            (_, None) => own.to_owned(),
            (None, Some((end, close))) => {
                let gap = "\n".repeat(close.lines_above - end.lines_above);
                [own, &gap, &whole[close.offset..]].concat()
            }
            (Some(_), Some(_)) => ["tasks = [", own, "]"].concat(),
        };
        let lines_above = start.map_or(0, |start| start.lines_above);
        Source { path: self.source.path.clone(), text, lines_above }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_lists_are_parsed_a_few_at_a_time_and_one_that_is_too_long_is_refused() {
        let block = |inputs: usize| format!("[[tasks]]\ninputs = [{}]\n", "'a', ".repeat(inputs));
        let source = Source::new("p.toml", &block(20_000).repeat(9));
        let pieces = Pieces::of(&source);
        assert!(
            (0..pieces.count()).all(|it| pieces.get(it).text().len() <= 2 * block(20_000).len())
        );
        assert_eq!([0, 3, 8].map(|it| pieces.place_of(it)), [(0, 0), (1, 1), (4, 0)]);
        assert!(pieces.check_lengths().is_ok() && pieces.are_small());
        let source = Source::new("p.toml", &[block(1), block(1_000_001), block(1)].concat());
        assert_eq!(Pieces::of(&source).check_lengths().unwrap_err().line, Some(3));
    }
}
