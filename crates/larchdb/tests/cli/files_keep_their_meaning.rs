//! Files in other programs' spellings, with other columns, or of records that do not all fit one format.
#![cfg(feature = "cli")]
#![allow(clippy::unwrap_used)]

use crate::cli_support;

use cli_support::Scratch;

fn point(members: &str, properties: &str, coordinates: &str) -> String {
    let geometry = format!(r#"{{"coordinates":[{coordinates}],"type":"Point"}}"#);
    format!(r#"{{"geometry":{geometry},{members}"properties":{{{properties}}},"type":"Feature"}}"#)
}

fn collection(members: &str, features: &[&str]) -> String {
    format!(r#"{{"type":"FeatureCollection",{members}"features":[{}]}}"#, features.join(","))
}

fn crs(name: &str) -> String {
    format!(r#""crs":{{"properties":{{"name":"{name}"}},"type":"name"}},"#)
}

fn import(larch: &Scratch, name: &str, file: impl AsRef<[u8]>, options: &str) -> String {
    larch.write(name, file);
    larch.ok(&format!("import {name} --key {options}"))
}

#[test]
fn a_file_that_gdal_respelt_changes_nothing_and_says_so() {
    let larch = Scratch::with_depot();
    let stored = [
        point(r#""id":1,"#, r#""n":"a","wet":true"#, "4.10699514570227,52"),
        point(r#""id":2,"#, r#""n":"b""#, "4,5"),
    ];
    import(&larch, "in.geojson", collection("", &[&stored[0], &stored[1]]), "n");
    let root = larch.ok("root");
    let by_geopackage = [
        point("", r#""fid":1,"n":"a","wet":true"#, "4.1069951457022702,52.0"),
        point("", r#""fid":2,"n":"b","wet":null"#, "4.0,5.0"),
    ];
    let by_geopackage =
        collection(&crs("urn:ogc:def:crs:OGC:1.3:CRS84"), &[&by_geopackage[0], &by_geopackage[1]]);
    let as_table = "WKT,n,wet\n\"POINT (4.10699514570227 52.0)\",a,\"1\"\n\"POINT (4 5)\",b,\n";
    for (name, file) in [("saved.geojson", &by_geopackage[..]), ("saved.csv", as_table)] {
        let done = import(&larch, name, file, "n");
        assert!(done.contains("0 added, 0 changed, 0 deleted, 2 unchanged. Nothing changed"), "{done}");
        assert_eq!(larch.ok("root"), root);
    }
    import(&larch, "moved.csv", as_table.replace("(4 5)", "(4 5.5)"), "n --overwrite");
    assert_eq!(larch.ok("get b"), stored[1].replace("4,5", "4,5.5"));
}

#[test]
fn a_respelt_id_is_refused_unless_the_file_has_both() {
    let larch = Scratch::with_depot();
    import(&larch, "in.csv", "n,zip\n0042,01002\n15E-9,01003\n", "n");
    larch.write("saved.csv", "n,zip\n42,1002\n1.5E-08,1003\n");
    larch.fails(4, "import saved.csv --key n", "\"42\" is new, but \"0042\" is stored");
    larch.fails(4, "import saved.csv --key n --replace", "\"1.5E-08\" is new, but \"15E-9\" is stored");
    assert!(import(&larch, "both.csv", "n,zip\n0042,1002\n42,9\n", "n").contains("1 added, 0 changed"));
}

#[test]
fn a_record_is_found_under_a_key_that_only_looks_like_its_id() {
    let larch = Scratch::with_depot();
    larch.ok("put Cafe\u{301} {\"n\":\"Cafe\u{301}\",\"use\":\"barn\"}");
    assert!(import(&larch, "in.csv", "n,use\nCafé,pond\n", "n --overwrite").contains("0 added, 1 changed"));
    assert_eq!(larch.ok("count"), "1");
}

#[test]
fn a_feature_with_an_id_of_its_own_and_one_among_its_properties_is_a_row_like_any_other() {
    let larch = Scratch::with_depot();
    let stored = point(r#""id":3,"#, r#""id":3,"owner":"Wen","use":"wood""#, "4,5");
    import(&larch, "in.geojson", collection("", &[&stored]), "id");
    assert!(larch.ok("export --format csv").starts_with("id,geometry,owner,use,larch_base\r\n"));
    import(&larch, "some.csv", "id,owner\n3,Kofi\n", "id --overwrite");
    assert_eq!(larch.ok("get 3"), stored.replace("Wen", "Kofi"));
}

#[test]
fn a_file_of_new_rows_takes_the_shape_of_their_neighbours() {
    let larch = Scratch::with_depot();
    import(
        &larch,
        "in.geojson",
        collection(&crs("EPSG:2249"), &[&point("", r#""area":3,"n":"a""#, "700000,2900000")]),
        "n",
    );
    let geometry = r#""{""coordinates"":[700001,2900000],""type"":""Point""}""#;
    import(&larch, "new.csv", format!("n,area,geometry\nb,4,{geometry}\n"), "n");
    let expected = point("", r#""area":4,"n":"b""#, "700001,2900000");
    assert_eq!(larch.ok("get b"), format!("{{{}{}", crs("EPSG:2249"), &expected[1..]));

    let empty = Scratch::with_depot();
    import(&empty, "first.csv", "n,WKT\na,POINT (4 5)\n", "n");
    assert_eq!(empty.ok("get a"), point("", r#""n":"a""#, "4,5"));
}

#[test]
fn an_export_names_what_it_leaves_out_and_replacing_spares_that() {
    let larch = Scratch::with_depot();
    let feature = |id: &str| point("", &format!(r#""n":"{id}""#), "700000,2900000");
    import(&larch, "1.geojson", collection(&crs("EPSG:27700"), &[&feature("a")]), "n");
    import(&larch, "2.geojson", collection(&crs("EPSG:2249"), &[&feature("b")]), "n");
    import(&larch, "3.geojson", collection(&crs("urn:ogc:def:crs:EPSG::2249"), &[&feature("c")]), "n");
    larch.ok("put d plain");
    let (done, notes) = larch.exits(0, "export -o out.geojson");
    assert!(done.contains("Exported 2 keys"), "{done}");
    assert!(
        notes.contains("\"a\", which has another coordinate system") && notes.contains("\"d\", which is not"),
        "{notes}"
    );
    for option in ["", " --overwrite"] {
        let done = larch.ok(&format!("import out.geojson --key n --replace{option}"));
        assert!(done.contains("0 added, 0 changed, 0 deleted"), "{done}");
    }
    assert!(larch.exits(0, "export -o out.csv").1.contains("\"d\", which is not a JSON object"));
}

#[test]
fn an_export_has_the_column_order_and_the_members_of_the_file_that_was_imported() {
    let larch = Scratch::with_depot();
    import(&larch, "in.csv", "street,n,city\nMill Lane,a,Ash\nHigh Street,b,Ash\n", "n");
    import(&larch, "more.csv", "city,n\nElm,c\n", "n");
    assert!(larch.ok("export --format csv").starts_with("street,n,city,larch_base\r\n"));
    let members = r#""license":"PDDL","name":"plots","#;
    import(
        &larch,
        "in.geojson",
        collection(members, &[&point("", r#""n":"a""#, "4,5")]),
        "n --replace --force --overwrite",
    );
    assert!(
        larch
            .ok("export --format geojson")
            .starts_with(&format!(r#"{{"type":"FeatureCollection",{members}"#))
    );
    larch.ok("export -o out.geojsonl");
    let line = larch.text("out.geojsonl");
    let stamp = &serde_json::from_str::<serde_json::Value>(&line).unwrap()["properties"]["larch_base"];
    let start = r#"{"type":"Feature","geometry":{"coordinates":[4,5],"type":"Point"}"#;
    assert_eq!(line, format!(r#"{start},"properties":{{"larch_base":{stamp},"n":"a"}}}}"#) + "\n");
}

#[test]
fn a_changed_row_joins_its_conflict_unless_the_import_resolves() {
    for (format, key) in [("csv", " --key n"), ("geojson", " --key n"), ("jsonl", "")] {
        let larch = Scratch::with_depot();
        larch.ok("branch rival");
        for (branch, owner) in [("main", "Ines"), ("rival", "Omar")] {
            for id in ["a", "b"] {
                larch.ok(&format!(
                    "-b {branch} put {id} {}",
                    point("", &format!(r#""n":"{id}","owner":"{owner}""#), "4,5")
                ));
            }
        }
        larch.ok("merge rival");
        larch.ok(&format!("put c {}", point("", r#""n":"c","owner":"Noor""#, "4,5")));
        let file = larch.ok(&format!("export --format {format}"));
        let mark = if format == "jsonl" { "\"conflict\":true" } else { "provisional" };
        assert_eq!(file.matches(mark).count(), 2, "{file}");
        let sides = || {
            Vec::from_iter(larch.json("conflicts").iter().map(|open| open["sides"].as_array().unwrap().len()))
        };

        larch.write("edited", file.replacen("Omar", "Wen", 1));
        let report = &larch.json(&format!("import edited --format {format}{key} --replace"))[0];
        assert_eq!((&report["joined_keys"], sides()), (&serde_json::json!(["a"]), vec![3, 2]), "{format}");
        larch.ok(&format!("import edited --format {format}{key} --resolve"));
        assert_eq!(sides(), [2], "{format}");
        assert_eq!(larch.ok("get a"), point("", r#""n":"a","owner":"Wen""#, "4,5"));
    }
}

#[test]
fn an_edition_keeps_its_own_figures_and_undoes_no_split_unasked() {
    let larch = Scratch::with_depot();
    let feed = "import feed.csv --key lot --replace --overwrite";
    for row in ["1.10,007", "1.1,7"] {
        larch.write("feed.csv", format!("lot,clause,account\na,{row}\nb,1,1\nc,1,1\n"));
        larch.ok(feed);
    }
    assert_eq!(larch.ok("get a").trim(), r#"{"account":"7","clause":"1.1","lot":"a"}"#);
    larch.write("halves.csv", "lot\na1\na2\n");
    larch.ok("supersede a --with halves.csv --key lot");
    larch.fails(4, feed, "a split or join has replaced");
    larch.ok(&format!("{feed} --force"));
}

#[test]
fn a_rounded_export_moves_no_boundary() {
    let larch = Scratch::with_depot();
    larch.ok(&format!("put a {}", point("", r#""n":"a""#, "-71.104536,42.363513")));
    larch.ok("export -o out.geojson");
    larch.edit("out.geojson", "rounded.geojson", &[("104536", "10454"), ("363513", "36351")]);
    larch.fails(4, "import rounded.geojson --key n", "rounded");
    larch.edit("out.geojson", "moved.geojson", &[("104536", "10456"), ("363513", "36351")]);
    larch.ok("import moved.geojson --key n");
}

#[test]
fn a_table_has_a_column_for_every_field_and_the_outline() {
    let larch = Scratch::with_depot();
    let awkward = r#""":"x","geometry":"surveyed","n":"a","owner":"Ines","owner\t":"Wen""#;
    for (key, fields) in
        [("a", awkward), ("b", r#""n":"b","owner\t":"Ada""#), ("c", r#""n":"c","owner":"Ada""#)]
    {
        larch.ok(&format!("put {key} {}", point("", fields, "71.5,2")));
    }
    larch.ok("export -o out.csv");
    assert_eq!(larch.text("out.csv").matches("71.5").count(), 3);
    larch.edit("out.csv", "out.csv", &[("Wen", "Omar")]);
    assert_eq!(larch.json("import out.csv --key n")[0]["changed"], 1);
    assert_eq!(larch.ok("get a").trim(), point("", &awkward.replace("Wen", "Omar"), "71.5,2"));
}

#[test]
fn an_export_to_standard_output_by_its_path_is_added_to_what_was_there() {
    let larch = Scratch::with_depot();
    larch.ok("put gate open");
    larch.write("all", "earlier\n");
    assert!(larch.shell("larch -C depot export -o /dev/stdout >> all").status.success());
    assert_eq!(larch.text("all"), format!("earlier\n{}\n", larch.ok("export").trim_end()));
}
