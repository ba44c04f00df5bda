//! The status page shows what each van did and each conflict whole, and takes an operator's decisions safely.
#![cfg(feature = "http")]
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use base64::prelude::{BASE64_STANDARD, Engine};
use itertools::Itertools;
use larchdb::http::Token;
use larchdb::{Edit, Environment, Replica};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::http_support::{Answer, Client, Served, words_of};
use crate::support::{Fleet, eventually, home, key, main_of, serve, text};

const AS_A_BROWSER: [(&str, &str); 2] = [("Accept", "text/html"), ("Sec-Fetch-Site", "same-origin")];

fn page_of(replica: &Replica) -> Served {
    Served::of(replica.clone(), tempfile::tempdir().unwrap())
}

fn browser(served: &Served, token: fn(&Token) -> String) -> Client {
    let password = format!("any:{}", token(&Token::load(&served.replica).unwrap()));
    served.client.authorized_by(&format!("Basic {}", BASE64_STANDARD.encode(password)))
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> Vec<&'a str> {
    text.split(start).skip(1).map(|it| it.split_once(end).unwrap().0).collect()
}

/// What a browser would send for a press of one button.
struct Form {
    action: String,
    body: String,
}

impl Form {
    fn on(client: &Client, path: &str, button: &str) -> Form {
        Form::in_page(&client.ok(&format!("GET {path}")).text(), button)
    }

    fn in_page(page: &str, button: &str) -> Form {
        let form = between(page, "<form", "</form>")
            .into_iter()
            .find(|it| it.contains(&format!(">{button}")))
            .unwrap();
        let field = |tag: &str| {
            let value = between(tag, " value=\"", "\"").concat();
            format!("{}={}", between(tag, " name=\"", "\"")[0], utf8_percent_encode(&value, NON_ALPHANUMERIC))
        };
        let pressed =
            between(form, "<button", "</button>").into_iter().find(|it| it.contains(&format!(">{button}")));
        let tags = between(form, "<input", ">").into_iter().chain(pressed);
        Form {
            action: between(form, "action=\"", "\"")[0].replace("&amp;", "&"),
            body: tags.map(field).join("&"),
        }
    }

    fn send(&self, client: &Client, headers: &[(&str, &str)]) -> Answer {
        client.send(&format!("POST /{}", self.action), headers, &self.body)
    }

    /// The words of the page that follows.
    fn press(&self, client: &Client) -> String {
        words_of(&self.send(client, &AS_A_BROWSER).is(200).text())
    }
}

#[track_caller]
fn assert_has(page: &str, wanted: &[&str]) {
    wanted.iter().for_each(|it| assert!(page.contains(it), "{it:?} is not in: {page}"));
}

fn feature(owner: &str, ring: &str) -> String {
    format!(
        r#"{{"geometry":{{"coordinates":[[{ring}]],"type":"Polygon"}},"properties":{{"lot":7,"owner":"{owner}"}}}}"#
    )
}

/// Its depot's clock is ahead by the second result.
fn fleet_with_a_clock(keys: usize) -> (Fleet, Arc<AtomicU64>) {
    let (dir, later, real) =
        (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(0)), Environment::default().clock);
    let offset = later.clone();
    let environment =
        Environment { clock: Arc::new(move || real() + offset.load(SeqCst)), ..Environment::default() };
    let depot = Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap();
    home(&depot).save((0..keys).map(|it| Edit::put(key(it), "old"))).unwrap();
    depot.integrate().unwrap();
    (Fleet { served: serve(&depot, &[]), depot, dir }, later)
}

#[test]
fn tonights_work_is_counted_and_a_silent_van_is_named() {
    let (fleet, later) = fleet_with_a_clock(100);
    let [busy, careless, _silent] = ["busy", "careless", "silent"].map(|name| fleet.van(name));
    let is_seen = |it: &serde_json::Value| it["seen"].is_u64();
    eventually("all are noted", || {
        page_of(&fleet.depot).client.ok("GET /v1/members").lines().iter().all(is_seen)
    });
    // Only a link that has ended is noted for the last time.
    let Fleet { served, depot, dir } = fleet;
    drop(served);
    later.store(2 * 86_400, SeqCst);
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    home(&busy).save((80..107).map(|it| Edit::put(key(it), "new"))).unwrap();
    home(&careless).save((0..59).map(|it| Edit::delete(key(it)))).unwrap();
    [&busy, &careless, &busy].into_iter().for_each(|van| _ = fleet.sync(van));

    let served = page_of(&fleet.depot);
    let words = |path: &str| words_of(&served.client.ok(&format!("GET {path}")).text());
    eventually("the calls are stored", || words("/").contains("2 of 3 vans"));
    let overview = words("/");
    assert_has(&overview, &["1 not heard from tonight", "Edits 86 Added 7 Changed 20 Deleted 59"]);
    assert_has(between(&overview, "Most deleted tonight", "Not heard")[0], &["careless", "– – 59"]);
    assert_has(&words("/vans?standing=absent"), &["1 van", "silent Not heard from tonight 2 days ago"]);
    let version = env!("CARGO_PKG_VERSION");
    assert_has(&words("/vans?order=added"), &["Version busy Up to date", "7 20 –", version]);
    assert_has(&words("/vans?version=0.2"), &["0 vans"]);
    let metrics = [
        "larch_tonight_deleted_keys 59\n",
        "larch_tonight_changed_keys 20\n",
        "larch_member_tonight_deleted_keys{member=\"careless\",role=\"van\"} 59\n",
        "larch_member_behind_commits{member=\"silent\",role=\"van\"} 2\n",
        "larch_members{role=\"van\",standing=\"absent\"} 1\n",
        &format!("larch_members_by_version{{version=\"{version}\"}} 3\n"),
    ];
    assert_has(&served.client.ok("GET /metrics").text(), &metrics);
}

#[test]
#[should_panic(expected = "larch_tonight_deleted_keys 52")]
fn keys_that_two_crews_delete_count_once_in_the_total() {
    let fleet = Fleet::with_keys(60);
    let vans = ["van", "other"].map(|name| fleet.van(name));
    for van in &vans {
        home(van).save((0..52).map(|it| Edit::delete(key(it)))).unwrap();
    }
    vans.iter().for_each(|van| drop(fleet.sync(van)));
    assert_has(&page_of(&fleet.depot).client.ok("GET /metrics").text(), &["larch_tonight_deleted_keys 52\n"]);
}

#[test]
fn a_van_whose_earlier_work_waits_or_merges_is_still_silent() {
    let (fleet, later) = fleet_with_a_clock(1100);
    let van = fleet.van("van");
    home(&van).save((0..1100).map(|it| Edit::delete(key(it)))).unwrap();
    fleet.sync(&van);
    let Fleet { served, depot, dir: _dir } = fleet;
    // Dropping this server is like killing it, so it must first have noted the visit.
    let onlooker = larchdb::sync::Node::new(&depot, Arc::new(drop)).unwrap();
    eventually("the visit is noted", || onlooker.overview().unwrap().members[0].seen.is_some());
    drop((served, onlooker));
    later.store(3 * 86_400, SeqCst);
    let served = page_of(&depot);
    let assert_is_silent = || {
        assert_has(&words_of(&served.client.ok("GET /").text()), &["1 not heard from tonight"]);
        assert_has(&words_of(&served.client.ok("GET /vans?standing=absent").text()), &["1 van"]);
    };
    assert_is_silent();
    served.client.ok(&format!("POST /v1/accept?commit={}", depot.status().unwrap().held[0].commit));
    assert_is_silent();
}

#[test]
fn so_is_one_whose_earlier_work_came_by_bundle() {
    let (fleet, later) = fleet_with_a_clock(1100);
    let van = fleet.van("van");
    let Fleet { served, depot, dir: _dir } = fleet;
    drop(served);
    let tomorrow = (Environment::default().clock)() + 86_400;
    let van = Replica::open_in(
        Environment { clock: Arc::new(move || tomorrow), ..Environment::default() },
        van.dir(),
    );
    let van = van.unwrap();
    home(&van).save((0..1100).map(|it| Edit::delete(key(it)))).unwrap();
    later.store(86_400, SeqCst);
    crate::support::photos::round(&van, &depot);
    later.store(3 * 86_400, SeqCst);
    let served = page_of(&depot);
    served.client.ok(&format!("POST /v1/accept?commit={}", depot.status().unwrap().held[0].commit));
    depot.integrate().unwrap();
    assert_has(&words_of(&served.client.ok("GET /").text()), &["Deleted 1,100", "1 not heard from tonight"]);
}

#[test]
fn a_call_to_another_depot_does_not_date_a_van_whose_later_work_was_carried() {
    let fleet = Fleet::with_keys(1);
    let (second, van, neighbour) =
        (fleet.join("depot-2", larchdb::Role::Depot), fleet.van("van"), fleet.van("other"));
    fleet.sync(&van);
    let linked = serve(&second, &[&fleet.served.address]);
    let node = larchdb::sync::Node::new(&second, Arc::new(drop)).unwrap();
    let status = || node.overview().unwrap().members.into_iter().find(|it| it.name == "van").unwrap();
    let is_reported = |it: &larchdb::sync::MemberStatus| it.name == "van" && it.seen_by.is_some();
    eventually("its call is reported", || node.overview().unwrap().members.iter().any(is_reported));
    eventually("that is a while ago", || status().seen.unwrap() + 1 < (Environment::default().clock)());
    home(&van).put("k", "carried").unwrap();
    van.sync(&serve(&neighbour, &[]).address).unwrap();
    neighbour.sync(&linked.address).unwrap();
    eventually("it has merged", || text(&main_of(&second), "k").is_some());
    assert_eq!((status().standing, status().commits_behind), (larchdb::sync::Standing::Elsewhere, 0));
}

#[test]
fn the_disks_use_counts_attachments() {
    let served = Served::new();
    let used = || {
        let metrics = served.client.ok("GET /metrics").text();
        between(&metrics, "\nlarch_disk_used_bytes ", "\n")[0].parse::<u64>().unwrap()
    };
    let before = used();
    home(&served.replica).attach("photo", &crate::support::noise(1, 30 << 20)[..]).unwrap();
    assert!(used() >= before + (30 << 20));
}

#[test]
fn counts_that_seem_to_disagree_are_explained() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("stolen");
    home(&van).put("a", "1").unwrap();
    fleet.sync(&van);
    fleet.depot.revoke("stolen").unwrap();
    let overview = |replica| words_of(&page_of(replica).client.ok("GET /").text());
    assert_has(&overview(&fleet.depot), &["Vans merged 1", "includes the work of 1 revoked van"]);
    assert_has(&overview(&fleet.join("depot-2", larchdb::Role::Depot)), &["Vans merged 1"]);
}

#[test]
fn a_paused_depot_is_not_called_healthy() {
    let served = Served::new();
    std::fs::remove_file(served.replica.membership().unwrap().recovery_key_file.unwrap()).unwrap();
    served.replica.pause().unwrap();
    let page = words_of(&served.client.ok("GET /").text());
    assert!(page.contains("Links paused") && !page.contains("Healthy"), "{page}");
    assert_has(&served.client.ok("GET /metrics").text(), &["larch_links_paused 1\n"]);
}

#[test]
fn every_alert_asks_for_metrics_that_are_served() {
    let fleet = Fleet::with_keys(1);
    let metrics = page_of(&fleet.depot).client.ok("GET /metrics").text();
    let words =
        include_str!("../../../../packaging/alerts.yml").split(|it: char| it != '_' && !it.is_alphanumeric());
    for name in words.filter(|word| word.starts_with("larch_")) {
        assert_has(&metrics, &[&format!("# TYPE {name} ")]);
    }
}

#[test]
fn every_difference_is_marked_and_outlines_are_drawn_and_measured() {
    let served = Served::new();
    let ring = |first: &str, last: &str| {
        let filler = (0..200).map(|it| format!("[0.{:06},0]", 100 + it)).join(",");
        format!("[0,0],[{first},0.001],{filler},[0.002,{last}],[0,0]")
    };
    home(&served.replica).put("7", feature("Ines", &ring("0.001", "0.001"))).unwrap();
    let sides =
        [feature("محمد", &ring("0.00100072", "0.001")), feature("محمر", &ring("0.001", "0.00173745"))];
    served.collide("7", [&sides[0], &sides[1]]);
    for path in ["/conflicts", "/conflict?key=7"] {
        let page = served.client.ok(&format!("GET {path}")).text();
        let marks = between(&page, "<mark>", "</mark>");
        assert!(
            ["0.00100072", "0.00173745", "محمد", "محمر"].iter().all(|it| marks.contains(it)),
            "{marks:?}"
        );
        assert!(!marks.iter().any(|it| it.contains("0.000150")), "{marks:?}");
        assert_has(
            &words_of(&page),
            &["1 new or moved vertex, 8 cm from", "1 new or moved vertex, 82 m from", "⟨U+0631⟩"],
        );
        assert_eq!(between(&page, "<svg", "</svg>")[0].matches("<path class=\"area\" d=\"M").count(), 3);
        assert!(!page.contains("<script") && !page.contains("//"), "{page}");
    }
    let whole = served.client.ok("GET /conflict?key=7").text();
    assert_has(
        &words_of(&whole),
        &["[0.000150,0]", "Before", "Ines", "The same on every side", "properties.lot"],
    );
    let downloads =
        between(&whole, "<a href=\"conflict?", "\"").into_iter().map(|it| it.replace("&amp;", "&"));
    let downloads = downloads.map(|query| format!("GET /conflict?{query}")).collect_vec();
    let values = downloads.iter().map(|line| served.client.ok(line).text());
    assert_eq!(values.collect_vec(), sides.into_iter().sorted().collect_vec());
    home(&served.replica).resolving().put("7", "settled").unwrap();
    served.collide("7", ["one", "two"]);
    served.client.call(&downloads[0]).is(404);
}

#[test]
fn sides_that_differ_only_in_spelling_are_compared_as_text() {
    let served = Served::new();
    home(&served.replica).put("k", r#"{"a":0,"b":0}"#).unwrap();
    served.collide("k", [r#"{"a":1,"b":2}"#, r#"{"b":2,"a":1}"#]);
    let page = words_of(&served.client.ok("GET /conflict?key=k").text());
    assert!(page.matches('{').count() == 3 && !page.contains("absent"), "{page}");
}

#[test]
fn the_list_is_filtered_counted_and_paged() {
    let served = Served::new();
    let record = |side: u8, it: usize| {
        format!(r#"{{"{}":{side}}}"#, if it.is_multiple_of(3) { "use" } else { "owner" })
    };
    let save = |side| (0..90).map(move |it| Edit::put(format!("Lot-{it:02}"), record(side, it)));
    served.replica.create_branch("survey", "main").unwrap().save(save(1)).unwrap();
    home(&served.replica).save(save(2)).unwrap();
    home(&served.replica).merge("survey").unwrap();
    served.collide("a ", ["1", "2"]);
    let (mut path, mut listed) =
        (Some("conflicts?field=owner&prefix=+lOT-&author=&since=&until=".to_owned()), Vec::new());
    while let Some(page) = path.map(|path| served.client.ok(&format!("GET /{path}")).text()) {
        assert_has(&words_of(&page), &["60 of 91 open conflicts", "owner 60"]);
        listed.extend(
            between(&page, "field=owner&amp;key=Lot%2D", "\"")
                .into_iter()
                .map(|it| it.parse::<usize>().unwrap()),
        );
        path = page.split_once("\">Next<").map(|it| it.0.rsplit_once('"').unwrap().1.replace("&amp;", "&"));
    }
    assert_eq!(listed, (0..90).filter(|it| it % 3 != 0).collect_vec());
    assert_has(&words_of(&served.client.ok("GET /conflicts?prefix=a").text()), &["a ⟨U+0020⟩"]);
}

#[test]
fn a_long_list_is_counted_only_once_that_is_asked_for() {
    let served = Served::new();
    let save = |side| (0..10_001).map(move |it| Edit::put(key(it), format!(r#"{{"use":{side}}}"#)));
    served.replica.create_branch("survey", "main").unwrap().save(save(1)).unwrap();
    home(&served.replica).save(save(2)).unwrap();
    home(&served.replica).merge("survey").unwrap();
    let page = |path: &str| served.client.ok(&format!("GET /{path}")).text();
    let first = page("conflicts");
    assert_has(&words_of(&first), &["10,001 open conflicts", "1 to 25", &key(24)]);
    assert!(!first.contains("By field"));
    let counts = first.split_once("\">Count them").unwrap().0.rsplit_once('"').unwrap().1;
    for path in [counts, "conflicts"] {
        assert_has(&words_of(&page(path)), &["10,001 open conflicts", "use 10,001", &key(24)]);
    }
}

#[test]
fn a_side_is_kept_only_from_this_page_with_the_full_token_and_as_it_was_shown() {
    let (served, other) = (Served::new(), Served::new());
    served.replica.create_branch("late", "main").unwrap().put("k", "a").unwrap();
    [&served, &other].iter().for_each(|it| it.collide("k", ["one", "two"]));
    let (operator, reader) = (browser(&served, Token::full), browser(&served, Token::read_only));
    let form = Form::on(&operator, "/conflicts", "Keep side 1");
    for path in ["/", "/conflicts", "/conflict?key=k", "/held"] {
        assert!(!reader.ok(&format!("GET {path}")).text().contains("name=\"seal\""));
    }
    form.send(&reader, &AS_A_BROWSER).is(403);
    form.send(&operator, &[("Sec-Fetch-Site", "cross-site")]).is(403);
    form.send(&operator, &[("Sec-Fetch-Site", "same-site")]).is(403);
    Form::on(&other.client, "/conflicts", "Keep side 1").send(&operator, &AS_A_BROWSER).is(403);
    let unsealed = form.body.split('&').filter(|it| !it.starts_with("seal=")).join("&");
    Form { action: form.action.clone(), body: unsealed }.send(&operator, &[]).is(403);

    // A new side takes the first place.
    home(&served.replica).merge("late").unwrap();
    assert_has(&form.press(&operator), &["Nothing was changed", "1 open conflict"]);
    let form = Form::on(&operator, "/conflict?key=k", "Keep side 2");
    let late = Form::on(&operator, "/conflict?key=k", "Keep side 2");
    served.collide("unrelated", ["1", "2"]);
    assert_has(&form.press(&operator), &["Resolved 1 conflict", "1 open conflict"]);
    assert_eq!(text(&main_of(&served.replica), "k").unwrap(), "one");
    assert_has(&late.press(&operator), &["Nothing was changed"]);
    // A double click sends the form again.
    home(&served.replica).put("k", "since").unwrap();
    assert_has(&form.press(&operator), &["Resolved 1 conflict", "1 open conflict"]);
    assert_eq!(text(&main_of(&served.replica), "k").unwrap(), "since");
}

#[test]
fn a_conflicts_own_page_leads_back_to_its_filtered_list() {
    let served = Served::new();
    ["a1", "a2", "b"].into_iter().for_each(|key| served.collide(key, ["1", "2"]));
    let list = served.client.ok("GET /conflicts?prefix=a").text();
    let own = format!("/conflict?{}", between(&list, "href=\"conflict?", "\"")[0].replace("&amp;", "&"));
    assert_has(&Form::on(&served.client, &own, "Keep side 1").press(&served.client), &["1 of 2 open"]);
}

#[test]
fn the_newest_sides_of_one_page_are_kept_together() {
    let (dir, now) =
        (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new((Environment::default().clock)())));
    let environment =
        Environment { clock: Arc::new(move || now.fetch_add(1, SeqCst)), ..Environment::default() };
    let served =
        Served::of(Replica::init_in(environment, &dir.path().join("depot"), "depot-1").unwrap(), dir);
    let collide = |key: &str| served.collide(key, [r#"{"owner":"later"}"#, r#"{"owner":"sooner"}"#]);
    ["a", "d"].into_iter().for_each(collide);
    served.collide("b", [r#"{"use":1}"#, r#"{"use":2}"#]);
    let form = || Form::on(&served.client, "/conflicts?field=owner", "Keep the newest");
    let stale = form();
    collide("c");
    assert_has(&stale.press(&served.client), &["Nothing was changed", "3 of 4 open"]);
    assert_has(&form().press(&served.client), &["Resolved 3 conflicts", "0 of 1 open"]);
    assert!(
        ["a", "c", "d"].iter().all(|key| text(&main_of(&served.replica), key).unwrap().contains("later"))
    );
}

#[test]
fn rival_splits_are_in_words_and_drawn_and_one_is_kept() {
    let served = Served::new();
    let part = |[west, south, east, north]: [u8; 4]| {
        feature(
            "Ines",
            &format!("[{west},{south}],[{east},{south}],[{east},{north}],[{west},{north}],[{west},{south}]"),
        )
    };
    let main = home(&served.replica);
    main.put("7", part([0, 0, 2, 2])).unwrap();
    let rival = served.replica.create_branch("rival", "main").unwrap();
    rival.supersede(["7"], [("7N", part([0, 1, 2, 2])), ("7S", part([0, 0, 2, 1]))]).unwrap();
    main.supersede(["7"], [("7E", part([1, 0, 2, 2])), ("7W", part([0, 0, 1, 2]))]).unwrap();
    main.merge("rival").unwrap();
    let page = served.client.ok("GET /conflicts").text();
    assert_has(&words_of(&page), &["7 was split into 7N and 7S", "7 was split into 7E and 7W"]);
    assert!(
        between(&page, "<svg", "</svg>")[0].matches('Z').count() == 5 && !words_of(&page).contains("changes")
    );
    let is_east_first = page.find("into 7E") < page.find("into 7N");
    Form::on(&served.client, "/conflict?key=7%01lineage", "Keep side 1").press(&served.client);
    let left = ["7E", "7N"].map(|key| main_of(&served.replica).contains(key).unwrap());
    assert_eq!(left, [is_east_first, !is_east_first]);
}

#[test]
fn held_work_is_shown_and_decided_unless_more_has_come() {
    let fleet = Fleet::with_keys(2000);
    let [careless, bold] = ["careless", "bold"].map(|name| fleet.van(name));
    home(&careless)
        .save((0..1500).map(|it| Edit::delete(key(it))).chain([Edit::put(key(1999), "good")]))
        .unwrap();
    home(&bold).save((0..1001).map(|it| Edit::delete(key(it)))).unwrap();
    [&careless, &bold].into_iter().for_each(|van| _ = fleet.sync(van));
    let served = page_of(&fleet.depot);
    let operator = browser(&served, Token::full);
    assert_has(
        &words_of(&operator.ok("GET /").text()),
        &["2 commits to review", "careless", "– 1 1,500 Review"],
    );
    assert_has(&served.client.ok("GET /metrics").text(), &["larch_held_deleted_keys 2501\n"]);
    let path_of = |name| {
        let holds = fleet.depot.review().holds().unwrap();
        format!("/held?commit={}", holds.iter().find(|it| it.author == name).unwrap().commit)
    };
    let path = path_of("careless");
    assert_has(
        &words_of(&operator.ok(&format!("GET {path}")).text()),
        &["deletions to 1500", &format!("{} deleted", key(0))],
    );
    let stale = Form::on(&operator, &path, "Accept");
    stale.send(&operator, &[("Sec-Fetch-Site", "cross-site")]).is(403);
    home(&careless).delete(key(1998)).unwrap();
    fleet.sync(&careless);
    assert_has(&stale.press(&operator), &["Nothing was changed", "Keys of its 1 later commit"]);
    assert_eq!(main_of(&fleet.depot).len(), 2000);

    let [mut form, late] = [(); 2].map(|()| Form::on(&operator, &path, "Reject"));
    form.body = form.body.replace("message=", "message=It+is+%3Cstill%3E+there");
    assert_has(&form.press(&operator), &["Rejected 1,500 edits in 1 commit by careless", "2 commits held"]);
    assert_has(&form.press(&operator), &["Rejected 1,500 edits in 1 commit by careless", "2 commits held"]);
    assert_has(&late.press(&operator), &["Nothing was changed", "not held any more"]);
    let main = main_of(&fleet.depot);
    assert_eq!((main.len(), text(&main, &key(1999)).unwrap()), (2000, "good".into()));
    assert_has(&Form::on(&operator, &path_of("careless"), "Reject").press(&operator), &["Rejected 1 edit"]);
    fleet.sync(&careless);
    assert_has(&page_of(&careless).client.ok("GET /held").text(), &["It is &lt;still&gt; there"]);
    assert_has(
        &Form::on(&operator, &path_of("bold"), "Accept").press(&operator),
        &["Accepted", "No work is held"],
    );
    assert_eq!(main_of(&fleet.depot).len(), 999);
}

#[test]
fn a_refused_rejection_keeps_what_was_typed() {
    let fleet = Fleet::with_keys(2000);
    let van = fleet.van("van");
    home(&van).save((0..1500).map(|it| Edit::delete(key(it)))).unwrap();
    fleet.sync(&van);
    let served = page_of(&fleet.depot);
    let operator = browser(&served, Token::full);
    let path = format!("/held?commit={}", fleet.depot.review().holds().unwrap()[0].commit);
    let (mut form, prefix) = (Form::on(&operator, &path, "Reject"), key(0)[..key(0).len() - 2].to_owned());
    form.body = form.body.replace("message=", "message=Why").replace("prefix=", &format!("prefix={prefix}"));
    home(&van).put("note", "later").unwrap();
    fleet.sync(&van);
    let mistyped = Form { body: form.body.replace("saves=", "saves=x"), action: form.action.clone() };
    assert_has(&mistyped.send(&operator, &AS_A_BROWSER).text(), &["value=\"x\"", "value=\"Why\""]);

    let page = form.send(&operator, &AS_A_BROWSER).text();
    assert_has(&page, &["Nothing was changed", "value=\"Why\""]);
    assert_has(&Form::in_page(&page, "Reject").press(&operator), &["Rejected 100 edits"]);
}

#[test]
fn what_a_rejection_has_spared_is_shown_before_it_is_accepted() {
    let fleet = Fleet::with_keys(3000);
    let van = fleet.van("van");
    home(&van).put(key(5), "surveyed").unwrap();
    home(&van).save((1500..3000).map(|it| Edit::delete(key(it)))).unwrap();
    home(&van).save((0..1200).map(|it| Edit::delete(key(it)))).unwrap();
    fleet.sync(&van);
    let served = page_of(&fleet.depot);
    let operator = browser(&served, Token::full);
    let path = format!("/held?commit={}", fleet.depot.review().holds().unwrap()[0].commit);
    let mut form = Form::on(&operator, &path, "Reject");
    form.body = form.body.replace("saves=", "saves=2");
    assert_has(&form.press(&operator), &["Rejected 1,200 edits", "– 1 1,500 Review"]);

    let page = words_of(&operator.ok(&format!("GET {path}")).text());
    assert_has(&page, &["Keys – 1 1,500", &format!("{} changed", key(5)), "surveyed"]);
    Form::on(&operator, &path, "Accept").press(&operator);
    let main = main_of(&fleet.depot);
    assert_eq!((main.len(), text(&main, &key(5)).unwrap()), (1500, "surveyed".into()));
}

#[test]
fn enter_only_previews_and_accept_covers_no_later_wipe() {
    let fleet = Fleet::with_keys(3000);
    let van = fleet.van("van");
    let wipes = [0..1100, 1100..2200].map(|keys| {
        home(&van).save(keys.map(|it| Edit::delete(key(it)))).unwrap();
        home(&van).commit("").unwrap().unwrap()
    });
    fleet.sync(&van);
    let (served, path) = (page_of(&fleet.depot), format!("/held?commit={}", wipes[0]));
    let operator = browser(&served, Token::full);
    let page = operator.ok(&format!("GET {path}")).text();
    let typed_in =
        between(&page, "<form", "</form>").into_iter().find(|it| it.contains("name=\"message\"")).unwrap();
    assert!(between(typed_in, "<button", "</button>")[0].ends_with(">Preview"));
    for (field, typed, shown) in [
        ("prefix=", key(7), "Edits that go – – 1 Edits that stay – – 1,099"),
        ("saves=", "0".into(), "Edits that go – – 1,100"),
        ("through=", wipes[0].short(), "Edits that stay – – – Reject This"),
        ("saves=", "x".into(), "not a span of saves"),
    ] {
        let mut form = Form::on(&operator, &path, "Preview");
        form.body = form.body.replace(field, &format!("{field}{typed}"));
        assert_has(&form.press(&operator), &["Nothing has been rejected", shown]);
    }
    assert_has(&Form::on(&operator, &path, "Accept").press(&operator), &["Accepted", "1 commit held"]);
    assert_eq!(main_of(&fleet.depot).len(), 1900);

    let mut form = Form::on(&operator, &format!("/held?commit={}", wipes[1]), "Reject");
    form.body = form.body.replace("prefix=", &format!("prefix={}", key(1100)));
    assert_has(&form.press(&operator), &["Rejected 1 edit", "– – 1,099 Review"]);
    assert_has(&words_of(&operator.ok("GET /").text()), &["– – 1,099 Review"]);
}

#[test]
fn a_browser_gets_pages_for_its_mistakes_and_a_program_json() {
    let served = Served::new();
    let operator = browser(&served, Token::full);
    let get = |path: &str| operator.send(&format!("GET {path}"), &AS_A_BROWSER, "");
    assert_has(&get("/vans/").is(200).text(), &["<title>Vans"]);
    assert_has(&get("/index.html").is(200).text(), &["<title>Overview"]);
    for (path, status) in
        [("/vans?%3Cb%3E=1", 400), ("/conflicts?since=soon", 400), ("/held?commit=1", 400), ("/a/b/c", 404)]
    {
        let answer = get(path).is(status);
        assert!(
            answer.header("content-type").starts_with("text/html") && !answer.text().contains("<b>"),
            "{path}"
        );
        assert_eq!(
            served.client.call(&format!("GET {path}")).is(status).header("content-type"),
            "application/json"
        );
    }
    assert_has(&get("/a/b/c").text(), &["href=\"./../../\""]);
    let stranger = served.client.authorized_by("").send("GET /", &AS_A_BROWSER, "").is(401);
    assert_eq!(stranger.header("www-authenticate"), "Basic realm=\"larch\"");
    get("/v1/status").is(401);
}
