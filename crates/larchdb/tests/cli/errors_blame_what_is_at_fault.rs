//! When the machine or a file that it was given is unfit, the error names that, and says what would do.
#![cfg(feature = "cli")]

use crate::cli_support::Scratch;

#[test]
fn https_names_the_file_that_it_cannot_use() {
    let larch = Scratch::with_depot();
    let made = larch.shell(
        "set -e; for made in a:P-256 b:P-256 large:P-521; do name=${made%:*}; openssl req -x509 -newkey ec -nodes \
         -subj /CN=x -addext subjectAltName=DNS:x -pkeyopt ec_paramgen_curve:${made#*:} -keyout $name.key -out $name.crt; done",
    );
    if made.status.code() == Some(127) {
        return eprintln!("skipped: openssl is not installed");
    }
    larch.write("odd.crt", "-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----\n");
    for (certificate, key, words) in [
        ("large.crt", "large.key", "large.key for HTTPS: the key must be RSA"),
        ("a.crt", "a.crt", "a.crt for HTTPS: it holds no unencrypted private key"),
        ("a.key", "a.key", "a.key for HTTPS: it holds no certificate"),
        ("a.crt", "b.key", "b.key for HTTPS: it is not the key of the first certificate in a.crt"),
        ("odd.crt", "a.key", "odd.crt for HTTPS: the first certificate must be X.509 version 3"),
    ] {
        larch.fails(
            4,
            &format!("serve --http 127.0.0.1:0 --http-cert {certificate} --http-key {key}"),
            words,
        );
    }
}

#[test]
fn a_missing_system_call_is_named() {
    let larch = Scratch::with_depot();
    if !larch.shell("strace -o trace true").status.success() {
        return eprintln!("skipped: strace cannot run here");
    }
    for refusal in ["ENOSYS", "EPERM"] {
        let program = env!("CARGO_BIN_EXE_larch");
        let done = larch
            .shell(&format!("strace -f -o trace -e inject=statx:error={refusal} '{program}' -C depot get a"));
        let said = String::from_utf8_lossy(&done.stderr);
        assert!(said.contains("the statx system call"), "{said}");
    }
}
