//! JSON Lines rows: any order, any bytes, and a malformed one is named by its line.

use crate::support;

use larch_formats::{Format, ReadOptions};
use support::*;

fn rows(count: usize) -> String {
    (0..count).map(|i| format!("{{\"key\":\"k{}\",\"value\":\"{i}\"}}\n", i * 7919 % 1000)).collect()
}

#[test]
fn the_last_row_of_a_key_wins_across_pieces() {
    let read = edits(rows(100_000), &ReadOptions::default());
    assert_eq!(read.len(), 1000);
    assert_eq!(read[0], (b"k0".to_vec(), Some(b"99000".to_vec())));
}

#[test]
fn deletes_empty_values_and_bytes_are_told_apart() {
    let file = "\u{feff}{\"key\":\"b\",\"delete\":true}\r\n\r\n{\"value\":\"\",\"key\":\"a\"}\n\
                {\"key_base64\":\"/w==\",\"value_base64\":\"AP8=\"}";
    let expected = [(vec![b'a'], Some(vec![])), (vec![b'b'], None), (vec![255], Some(vec![0, 255]))];
    assert_eq!(edits(file, &ReadOptions::default()), expected);
}

#[test]
fn lines_may_end_in_cr_alone() {
    let records = String::from_iter((0..40_000).map(|i| format!("{{\"id\":{i},\"use\":\"a\\rb\"}}\n")));
    for (file, options) in
        [(rows(2), ReadOptions::default()), (rows(40_000), ReadOptions::default()), (records, keyed("id"))]
    {
        assert!(edits(file.replace('\n', "\r"), &options) == edits(&file, &options));
    }
    let faulty = format!("{}\nnonsense\n", rows(40_000)).replace('\n', "\r");
    assert_refused(faulty, &ReadOptions::default(), &["line 40002:", "not a JSON object"]);
}

#[test]
fn a_cr_in_a_file_of_lf_ends_no_line() {
    assert_eq!(edits("{\"key\":\"a\",\r\"value\":\"b\"}\n", &ReadOptions::default()), puts(&[("a", "b")]));
    assert_refused(rows(3) + &rows(3).replace('\n', "\r"), &ReadOptions::default(), &["line 4:", "CR alone"]);
}

#[test]
fn every_byte_survives_export_and_import() {
    let all: Edits = (0..=255).map(|byte| (vec![byte], Some(vec![b'"', byte, b'\\']))).collect();
    assert_eq!(edits(export(Format::JsonLines, &all).unwrap(), &ReadOptions::default()), all);
}

#[test]
fn large_values_among_small_ones_survive_export_and_import() {
    let length = |i: usize| if i.is_multiple_of(1024) { 3 << 20 } else { i * 2 };
    let all: Edits = (0..3000).map(|i| (format!("{i:04}").into(), Some(vec![b'v'; length(i)]))).collect();
    assert!(edits(export(Format::JsonLines, &all).unwrap(), &ReadOptions::default()) == all);
}

#[test]
fn the_first_malformed_row_is_named() {
    let long_key = format!("{{\"key\":\"{}\",\"value\":\"\"}}", "k".repeat(1025));
    for (row, words) in [
        (&br#"{"key":"a"}"#[..], "neither"),
        (br#"{"value":"a"}"#, "no key"),
        (br#"{"key":"a","value":"b","delete":true}"#, "both"),
        (br#"{"key":"a","key_base64":"","value":""}"#, "both"),
        (br#"{"key":"a","value":7}"#, "expected a string"),
        (br#"{"key":"a","vaule":""}"#, "unknown field"),
        (br#"{"key":"a","value_base64":"!"}"#, "base64"),
        (br#"{"key":"a","value":"b"} x"#, "trailing"),
        (br#"["a",null,"b"]"#, "not a JSON object"),
        (b"{\"key\":\"a\",\"value\":\"\xe9\"}", "--encoding"),
        (long_key.as_bytes(), "the limit is 1024"),
    ] {
        let file = [rows(20_000).as_bytes(), row, b"\n", rows(20_000).as_bytes(), b"nonsense"].concat();
        assert_refused(file, &ReadOptions::default(), &["line 20001:", words]);
    }
}

#[test]
fn a_value_over_the_limit_is_named() {
    let file = format!("{}{{\"key\":\"a\",\"value\":\"{}\"}}", rows(2), "v".repeat((64 << 20) + 1));
    assert_refused(file, &ReadOptions::default(), &["line 3:", "too long"]);
}

#[test]
fn the_largest_value_fits_in_base64_and_with_escapes() {
    for pair in [[0xff, 0xfe], [b'"', b'v']] {
        let largest = vec![(b"a".to_vec(), Some(pair.repeat(32 << 20)))];
        assert!(edits(export(Format::JsonLines, &largest).unwrap(), &ReadOptions::default()) == largest);
    }
}

#[test]
fn endless_input_is_refused() {
    use std::io::{Read, repeat};
    for format in [Format::JsonLines, Format::Csv, Format::GeoJson] {
        for (start, byte) in
            [("", 0), ("", b'x'), ("{\"key\":\"", b'x'), ("id,a\n1,\"", b'\n'), ("id,a\n1", b',')]
        {
            let options = ReadOptions { format: Some(format), ..keyed("id") };
            assert!(try_read(start.as_bytes().chain(repeat(byte)), &options).is_err());
        }
    }
}
