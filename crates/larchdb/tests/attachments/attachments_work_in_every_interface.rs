//! The command line and HTTP stream attachments, and tell one that is out of reach from one that does not exist.
#![allow(clippy::unwrap_used)]

use std::io::Write;

use crate::cli_support::Scratch;
use crate::http_support::{Served, status_line};
use crate::support::noise;

#[test]
fn the_command_line_attaches_fetches_and_purges() {
    let (here, photo) = (Scratch::with_depot(), noise(1, 300_000));
    let (_depot, address) = here.serve("depot");
    here.add_van("van-1", &address);
    here.add_van("van-2", &address);
    here.write("photo.jpg", &photo);
    here.ok("-C van-1 attach 106-1 photo.jpg");
    assert!(here.ok("-C van-1 status").contains("Not yet at a depot: 1 attachment (300.00 kB)"));
    here.fails(11, "-C van-1 wait --delivered --timeout 0", "1 attachment");

    here.ok(&format!("-C van-2 put 106-1 {}", here.ok("-C van-1 get 106-1")));
    here.fails(7, "-C van-2 attachment 106-1 -o copy.jpg", "no peer in reach has it");
    here.fails(3, "-C van-2 attachment 106-2 -o copy.jpg", "has no key");
    assert!(!here.path("copy.jpg").exists());
    here.ok(&format!("-C van-1 sync {address}"));
    assert_eq!(here.json("-C van-2 attachment --fetch --prefix 106-")[0]["fetched"]["bytes"], 300_000);
    here.ok("-C van-2 attachment 106-1 -o copy.jpg");
    assert!(std::fs::read(here.path("copy.jpg")).unwrap() == photo);
    assert!(here.ok("-C depot verify").contains("and 1 attachment: all sound"));

    here.fails(6, "-C van-1 attachment 106-1 --purge", "depot");
    here.ok("-C depot attachment 106-1 --purge");
    here.ok(&format!("-C van-2 sync {address}"));
    here.fails(3, "-C van-2 attachment 106-1", "purged by depot");

    here.ok("-C depot attach 106-1 photo.jpg");
    let first = here.ok("-C depot commit -m first");
    here.ok("-C depot attach 106-1 photo.jpg");
    here.fails(4, "-C depot attachment 106-1 --purge", "the same bytes");
    here.ok(&format!("-C depot attachment 106-1 {} --purge", first.trim()));
    here.ok("-C depot attachment 106-1 -o copy.jpg");
}

#[test]
fn a_large_file_is_never_held_in_memory() {
    let here = Scratch::with_depot();
    std::fs::File::create(here.path("video")).unwrap().set_len(200 << 20).unwrap();
    assert!(here.peak_mib("-C depot attach video video") < 100);
    assert!(here.peak_mib("-C depot attachment video -o /dev/null") < 100);
    std::fs::File::create(here.path("video")).unwrap().set_len(larchdb::MAX_ATTACHMENT + 1).unwrap();
    here.fails(4, "-C depot attach video video", "16 GiB");
}

#[test]
fn http_gives_ranges_of_bytes() {
    let (served, photo, url) = (Served::new(), noise(1, 300_000), "/v1/attachment?key=photo");
    let client = &served.client;
    let attached = client.send(&format!("PUT {url}"), &[], &photo).is(200);
    let get = |headers: &[(&str, &str)]| client.send(&format!("GET {url}"), headers, "");
    assert!(get(&[]).is(200).body == photo);
    for (range, bytes) in
        [("5-9", 5..10), ("31990-", 31_990..300_000), ("-7", 299_993..300_000), ("0-999999", 0..300_000)]
    {
        let part =
            get(&[("Range", &format!("bytes={range}")), ("If-Range", attached.header("etag"))]).is(206);
        assert_eq!(part.header("content-range"), format!("bytes {}-{}/300000", bytes.start, bytes.end - 1));
        assert!(part.body == photo[bytes]);
    }
    assert_eq!(get(&[("Range", "bytes=300000-")]).is(416).header("content-range"), "bytes */300000");
    assert!(get(&[("Range", "bytes=5-9"), ("If-Range", "\"earlier\"")]).is(200).body == photo);
    get(&[("If-None-Match", attached.header("etag"))]).is(304);
    client.send(&format!("PUT {url}"), &[("If-None-Match", "*")], "another").is(412);

    let mut cut = client.raw("PUT /v1/attachment?key=cut", "Content-Length: 20000000\r\n");
    cut.write_all(&photo).unwrap();
    cut.shutdown(std::net::Shutdown::Write).unwrap();
    assert!(status_line(&cut).contains("400"));
    client.call("GET /v1/attachment?key=cut").is(404);

    assert_eq!(client.ok("POST /v1/attachments/fetch?prefix=p").json()["here"]["count"], 1);
    assert_eq!(client.ok("GET /v1/status").json()["attachments"]["kept"]["count"], 1);
    client.ok(&format!(
        "POST /v1/attachments/purge?reference={}",
        attached.json()["reference"].as_str().unwrap()
    ));
    assert!(get(&[]).is(404).text().contains("purged"));
}
