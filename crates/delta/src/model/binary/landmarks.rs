//! Where a byte stands in a binary record, judged by the text in it.
//!
//! Formats that describe themselves put a name before each field, and most put a length before
//! each string. A wrong guess costs only bytes.

use crate::model::predictor::context;

/// Shorter runs of text occur by chance.
const SHORTEST_NAME: u8 = 3;

pub fn is_text(byte: u8) -> bool {
    (b' '..=b'~').contains(&byte)
}

/// How often each run of text has occurred. One that most values hold is a name.
pub struct Names {
    counts: [u32; 1024],
    values: u32,
}

impl Names {
    pub fn new() -> Names {
        Names { counts: [0; 1024], values: 0 }
    }

    pub fn start_value(&mut self) {
        self.values += 1;
    }

    fn is_name(&mut self, text: u64) -> bool {
        let count = &mut self.counts[(text >> 54) as usize];
        *count += 1;
        *count > 1 + self.values / 4
    }
}

#[derive(Default)]
pub struct Landmarks {
    /// The hash of the last name or 0, and how many bytes have passed since.
    pub name: u64,
    pub since_name: u8,
    /// The hash and the length of the text that ends here.
    pub text: u64,
    pub text_length: u8,
    /// The last two bytes before that text, zeros aside. Often they are a tag and a length.
    pub lead: [u8; 2],
}

impl Landmarks {
    #[inline(always)]
    pub fn pass(&mut self, byte: u8, names: &mut Names) {
        self.since_name = self.since_name.saturating_add(1);
        if is_text(byte) {
            (self.text, self.text_length) = (context!(self.text, byte), self.text_length.saturating_add(1));
            return;
        }
        if self.text_length >= SHORTEST_NAME && names.is_name(self.text) {
            (self.name, self.since_name) = (self.text, 0);
        }
        (self.text, self.text_length) = (0, 0);
        if byte != 0 {
            self.lead = [self.lead[1], byte];
        }
    }

    /// How near the text is to the end that its length foretells: 0 if past it, and 1 at it.
    #[inline(always)]
    pub fn countdown(&self) -> u8 {
        // A short length often shares its byte with a type.
        let left = (self.lead[1] % 32 + 1).saturating_sub(self.text_length);
        if self.text_length == 0 { 5 } else { left.min(4) }
    }
}
