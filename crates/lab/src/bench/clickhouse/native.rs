//! ClickHouse's Native format, which is what its own clients send: a block of whole columns.

use ahash::HashMap;
use prost::encoding::encode_varint;

/// A block's columns, in the order in which each row fills them.
#[derive(Default)]
pub struct Block {
    columns: Vec<(&'static str, Column)>,
    rows: u64,
}

pub enum Cell<'a> {
    Byte(u8),
    Number(u64),
    /// Nanoseconds since 1970.
    Time(u64),
    Text(&'a str),
    /// Text with few distinct values.
    Name(&'a str),
    Map(&'a [(&'a str, String)]),
    /// Any cell of the items' type, since there may be none, and the items.
    Array(&'a Cell<'a>, Vec<Cell<'a>>),
}

enum Column {
    Plain {
        kind: &'static str,
        bytes: Vec<u8>,
    },
    Dictionary {
        positions: HashMap<String, u32>,
        names: Vec<u8>,
        rows: Vec<u8>,
    },
    /// An array has one column of items; a map has its keys and its values.
    Nested {
        kind: &'static str,
        ends: Vec<u8>,
        length: u64,
        items: Vec<Column>,
    },
}

impl Block {
    pub fn push<const N: usize>(&mut self, row: [(&'static str, Cell); N]) {
        if self.rows == 0 {
            self.columns = row
                .iter()
                .map(|(name, cell)| (*name, Column::for_cells_like(cell)))
                .collect();
        }
        self.columns
            .iter_mut()
            .zip(&row)
            .for_each(|((_, column), (_, cell))| column.push(cell));
        self.rows += 1;
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        encode_varint(self.columns.len() as u64, &mut out);
        encode_varint(self.rows, &mut out);
        for (name, column) in &self.columns {
            write_text(name, &mut out);
            write_text(&column.kind(), &mut out);
            column.write_versions(&mut out);
            column.write(&mut out);
        }
        out
    }
}

impl Column {
    fn for_cells_like(cell: &Cell) -> Self {
        let plain = |kind| Self::Plain {
            kind,
            bytes: Vec::new(),
        };
        let nested = |kind, items: &[Cell]| Self::Nested {
            kind,
            ends: Vec::new(),
            length: 0,
            items: items.iter().map(Self::for_cells_like).collect(),
        };
        match cell {
            Cell::Byte(_) => plain("UInt8"),
            Cell::Number(_) => plain("UInt64"),
            Cell::Time(_) => plain("DateTime64(9)"),
            Cell::Text(_) => plain("String"),
            Cell::Name(_) => Self::Dictionary {
                positions: HashMap::default(),
                names: Vec::new(),
                rows: Vec::new(),
            },
            Cell::Map(_) => nested("Map", &[Cell::Name(""), Cell::Text("")]),
            Cell::Array(like, _) => nested("Array", std::slice::from_ref(like)),
        }
    }

    fn push(&mut self, cell: &Cell) {
        match (self, cell) {
            (Self::Plain { bytes, .. }, Cell::Byte(byte)) => bytes.push(*byte),
            (Self::Plain { bytes, .. }, Cell::Number(number) | Cell::Time(number)) => {
                bytes.extend(number.to_le_bytes())
            }
            (Self::Plain { bytes, .. }, Cell::Text(text)) => write_text(text, bytes),
            (
                Self::Dictionary {
                    positions,
                    names,
                    rows,
                },
                Cell::Name(name),
            ) => {
                if !positions.contains_key(*name) {
                    positions.insert((*name).to_owned(), positions.len() as u32);
                    write_text(name, names);
                }
                rows.extend(positions[*name].to_le_bytes());
            }
            (
                Self::Nested {
                    ends,
                    length,
                    items,
                    ..
                },
                Cell::Map(pairs),
            ) => {
                for (key, value) in *pairs {
                    items[0].push(&Cell::Name(key));
                    items[1].push(&Cell::Text(value));
                }
                *length += pairs.len() as u64;
                ends.extend(length.to_le_bytes());
            }
            (
                Self::Nested {
                    ends,
                    length,
                    items,
                    ..
                },
                Cell::Array(_, cells),
            ) => {
                cells.iter().for_each(|cell| items[0].push(cell));
                *length += cells.len() as u64;
                ends.extend(length.to_le_bytes());
            }
            _ => unreachable!("a column's cells are all of one type"),
        }
    }

    fn kind(&self) -> String {
        match self {
            Self::Plain { kind, .. } => (*kind).to_owned(),
            Self::Dictionary { .. } => "LowCardinality(String)".to_owned(),
            Self::Nested { kind, items, .. } => {
                format!(
                    "{kind}({})",
                    items.iter().map(Self::kind).collect::<Vec<_>>().join(", ")
                )
            }
        }
    }

    /// Each dictionary's version comes before all of the column's data, however deep the dictionary
    /// lies.
    fn write_versions(&self, out: &mut Vec<u8>) {
        match self {
            Self::Plain { .. } => {}
            Self::Dictionary { .. } => out.extend(1_u64.to_le_bytes()),
            Self::Nested { items, .. } => items.iter().for_each(|item| item.write_versions(out)),
        }
    }

    fn write(&self, out: &mut Vec<u8>) {
        /// The dictionary follows and replaces the last, and positions in it take 32 bits.
        const DICTIONARY_FLAGS: u64 = 1 << 9 | 1 << 10 | 2;
        match self {
            Self::Plain { bytes, .. } => out.extend(bytes),
            Self::Dictionary { rows, .. } if rows.is_empty() => {}
            Self::Dictionary {
                positions,
                names,
                rows,
            } => {
                out.extend(
                    [DICTIONARY_FLAGS, positions.len() as u64]
                        .map(u64::to_le_bytes)
                        .as_flattened(),
                );
                out.extend(names);
                out.extend((rows.len() as u64 / 4).to_le_bytes());
                out.extend(rows);
            }
            Self::Nested { ends, items, .. } => {
                out.extend(ends);
                items.iter().for_each(|item| item.write(out));
            }
        }
    }
}

fn write_text(text: &str, out: &mut Vec<u8>) {
    encode_varint(text.len() as u64, out);
    out.extend(text.as_bytes());
}
