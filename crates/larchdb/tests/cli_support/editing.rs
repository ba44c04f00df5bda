//! Edits exported files, as a person does.

use super::Scratch;

impl Scratch {
    pub fn text(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    /// Saves the file `from` as `to`, with the first occurrence of some texts replaced.
    #[track_caller]
    pub fn edit(&self, from: &str, to: &str, changes: &[(&str, &str)]) {
        let edited = changes.iter().fold(self.text(from), |text, (old, new)| {
            assert!(text.contains(old), "{old} is not in {text}");
            text.replacen(old, new, 1)
        });
        self.write(to, edited);
    }

    /// Removes the line that starts so.
    #[track_caller]
    pub fn drop_row(&self, name: &str, start: &str) {
        let text = self.text(name);
        self.edit(
            name,
            name,
            &[(text.split_inclusive('\n').find(|line| line.starts_with(start)).unwrap(), "")],
        );
    }
}
