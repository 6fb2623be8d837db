//! Web pages, Markdown and plain text.

use draftmesh_retrieval::Document;

use crate::{extract, read};

/// The lines of a file's text that are not empty.
fn lines(name: &str, file: impl AsRef<[u8]>) -> Vec<String> {
    extract(name, file).unwrap().lines().filter(|it| !it.is_empty()).map(String::from).collect()
}

#[test]
fn every_section_between_markdown_rules_is_kept_and_only_front_matter_is_left_out() {
    let sections =
        "---\n## Books\nThree renewals.\n\n---\nnote: none\n\n---\n## Films\nOne renewal.\n";
    let expected = ["## Books", "Three renewals.", "note: none", "## Films", "One renewal."];
    assert_eq!(lines("a.md", sections), expected);
    let with_front = format!("---\ntags:\n  - loans\n---\n{sections}");
    assert_eq!(lines("a.md", &with_front), expected);
    assert_eq!(
        read("a.md", with_front).unwrap().1,
        "The front matter was left out: “tags: - loans”."
    );
}

#[test]
fn markdown_keeps_blanks_in_angle_brackets_footnotes_and_single_tildes() {
    let file = "Type <card number> and <title>.\n\n<address>\n\nIt takes ~5 to 7~ days[^a].<br>**Ask** ~~Al~~ Jo.\n\n[^a]: Roughly\n";
    let expected = [
        "Type <card number> and <title>.",
        "<address>",
        "It takes ~5 to 7~ days¹.",
        "Ask Jo.",
        "¹",
        "Roughly",
    ];
    assert_eq!(lines("a.md", file), expected);
}

#[test]
fn text_that_markdown_does_not_show_is_named() {
    let file = "1. See [the map][m].\n\n| Day | Opens |\n|-|-|\n| Monday | 9 | except July |\n\n[m]: map.png\n";
    assert_eq!(read("a.md", file).unwrap().1, "Hidden text was left out: “except July”.");
}

#[test]
fn a_page_keeps_its_title_captions_footers_loose_lists_and_links() {
    let page = "<title>Summer</title><table><tfoot><tr><td>Holidays<td>shut</tfoot><caption>July</caption>\
        <tbody><tr><td>Monday<td>9</table><dl><div><dt>Loans<dd>21 days</div></dl>\
        <ol type=a><li>Desks</li><ul><li>No food</ul><p>Not Sundays</p><li value=9>Pets</ol>\
        <section>Age 12</section><address>5 Elm Road</address><a href='mailto:desk@example.org'>Write</a>";
    let expected = [
        "# Summer",
        "July",
        "Monday | 9",
        "Holidays | shut",
        "Loans",
        "21 days",
        "a. Desks",
        "* No food",
        "Not Sundays",
        "i. Pets",
        "Age 12",
        "5 Elm Road",
        "Write (desk@example.org)",
    ];
    assert_eq!(lines("a.html", page), expected);
}

#[test]
fn hidden_and_struck_text_is_left_out_and_named() {
    let page = "<style>/* {} */ p { --gap: 1px; font: 9px/1 serif } main .old { text-decoration: line-through }
        .wide, #snow { display: none } @media print { main { display: none } }
        @media (min-width: 600px) { .wide { display: block } }</style>
        <main><p id=snow>Snow</p><p hidden>Ice</p><p class=wide>Open</p>
        <p style='VISIBILITY: hidden'>Rain <b style='visibility: visible'>today</b></p>
        Pay <strike>10</strike><i class=old>12</i> or <s>13</s>15 cents</main>";
    assert_eq!(lines("a.html", page), ["Open", "today", "Pay or 15 cents"]);
    let notes = "Hidden text was left out: “Snow”, “Ice”, “Rain”. Text that is struck out was left out: “10 12”, “13”.";
    assert_eq!(read("a.html", page).unwrap().1, notes);
}

#[test]
fn white_text_needs_a_background_and_a_rule_that_cannot_be_applied_is_named() {
    let page = "<style>:is(a, p, b):not(.new) { display: none }</style><p>Open<font color=white>Snow</font>\
        <p style='background: navy'><b style='color: #FFF'>Welcome</b>";
    assert_eq!(lines("a.html", page), ["Open", "Welcome"]);
    let notes = read("a.html", page).unwrap().1;
    assert!(notes.contains("“Snow”") && notes.contains("“:is(a, p, b):not(.new)”"), "{notes}");
}

#[test]
fn a_merged_cell_stands_in_every_place_that_it_spans() {
    let page = "<table><tr><th colspan=99>Hours<tr><th rowspan=2>Branch<th colspan=2>Summer<th>Winter\
        <tr><th>Mon<th>Tue<th>Mon<tr><td>North<td colspan=2>9-8<td rowspan=2>shut<tr><form><td>South<td><td>1-5</table>";
    let expected = [
        "Hours",
        "Branch | Summer Mon | Summer Tue | Winter Mon",
        "North | 9-8 | 9-8 | shut",
        "South | | 1-5 | shut",
    ];
    assert_eq!(lines("a.html", page), expected);
}

#[test]
fn each_cell_of_a_table_that_is_too_wide_for_a_passage_has_its_headings() {
    let cells =
        |tag: &str, word: &str| String::from_iter((0..60).map(|it| format!("<{tag}>{word} {it}")));
    let page = format!(
        "<table><tr><th>Room{}<tr><td>Hall{}</table>",
        cells("th", "Week"),
        cells("td", "Club")
    );
    assert!(lines("a.html", page).contains(&"Hall Week 59: Club 59".into()));
}

#[test]
fn a_page_is_read_in_the_encoding_that_it_declares_unless_it_was_saved_again() {
    let page = |charset: &str, text: &[u8]| {
        [format!("<meta charset={charset}>").as_bytes(), text].concat()
    };
    assert_eq!(lines("a.html", page("windows-1252", b"Pe\xf1a \x805")), ["Peña €5"]);
    assert_eq!(lines("a.html", page("windows-1252", "Peña".as_bytes())), ["Peña"]);
    assert_eq!(lines("a.html", page("iso-2022-jp", b"\x1b$BK\\\x1b(B")), ["本"]);
}

#[test]
fn a_text_files_cells_stay_in_their_columns() {
    for file in [
        "Branch\tMon\tTue\nNorth\t\t9-5\nSouthampton\t1-4\t2-6",
        "Branch        Mon   Tue\nNorth               9-5\nSouthampton   1-4   2-6",
    ] {
        assert_eq!(
            lines("a.txt", file),
            ["Branch | Mon | Tue", "North | | 9-5", "Southampton | 1-4 | 2-6"]
        );
    }
    assert_eq!(lines("a.txt", "Maps\t\t3\nMagazines\t5"), ["Maps | 3", "Magazines | 5"]);
    assert_eq!(
        lines("a.txt", "\tWe open.  Come.\n\tWe shut.  Go."),
        ["We open. Come.", "We shut. Go."]
    );
}

#[test]
fn a_line_that_only_begins_with_a_hash_is_no_heading() {
    let rest = "Ask at the desk. ".repeat(60);
    for (name, file) in [
        ("a.txt", format!("# of renewals: 2\n{rest}")),
        ("a.html", format!("# of renewals: 2<p>{rest}")),
    ] {
        let document = Document::new(name, &extract(name, file).unwrap());
        let texts = Vec::from_iter(document.passages().iter().map(|it| &it.text));
        assert!(
            texts[0].starts_with("# of renewals: 2") && !texts[1].contains("renewals"),
            "{texts:?}"
        );
    }
}

#[test]
fn four_mebibytes_of_short_sections_are_read() {
    let file =
        String::from_iter((0..130_000).map(|it| format!("## Shelf {it}\n\nIt is full.\n\n")));
    assert_eq!(extract("a.md", file).unwrap().matches("It is full.").count(), 130_000);
}

#[test]
fn cells_that_were_lined_up_with_typed_tabs_stay_under_their_headings() {
    let table =
        "Room\t\tDay\tNight\nHall\t\t20\t30\nReading room\t10\t15\nLocal history room\t5\t8";
    let rows = [
        "Room | Day | Night",
        "Hall | 20 | 30",
        "Reading room | 10 | 15",
        "Local history room | 5 | 8",
    ];
    assert_eq!(lines("a.txt", table), rows);
    assert_eq!(lines("a.txt", format!("{table}\nYard\t\t\t9"))[4], "Yard | | 9");
    assert_eq!(lines("a.txt", format!("{table}\nYard\t9"))[2], "Reading room 10 15");
    let trimmed_sheet = "\tDay\tNight\nHall\t20\nYard\t\t9";
    assert_eq!(lines("a.txt", trimmed_sheet)[1..], ["Hall | 20", "Yard | | 9"]);
}

#[test]
fn text_is_kept_if_a_rule_that_is_not_understood_may_show_it() {
    for rule in [
        r".\32xl\:on { display: block }",
        "main > .off:nth-child(odd) { display: block }",
        "h1 ~ p:not(.x) { display: block }",
        "@media (orientation: landscape) { main p.off { display: block } }",
        "@container (width > 9em) { main .off { display: block } }",
        "main { color: black; .off { display: block } }",
        "</style><style media='not print'>main .off { display: block }",
    ] {
        let page = format!(
            "<style>.off {{ display: none }} {rule}</style>\
            <main><h1>Rooms</h1><br><p class='off 2xl:on'>Hall</main><div class=off hidden style='display: none'>Snow"
        );
        assert_eq!(lines("a.html", &page), ["# Rooms", "Hall"], "{rule}");
        assert!(read("a.html", page).unwrap().1.contains("was kept: “Hall”"), "{rule}");
    }
}

#[test]
fn a_rule_that_is_not_understood_shows_only_what_it_could_reach() {
    let page = r"<style>.off { display: none } .md\:on, nav :not(a), .off::after, div:last-child { display: block }
        .off { &:hover { display: block } } @media print { p:last-child { display: block } }
        p:last-child { color: red }</style><p>Hall<p class=off>Snow";
    assert_eq!(
        read("a.html", page).unwrap(),
        ("Hall".into(), "Hidden text was left out: “Snow”.".into())
    );
}

#[test]
fn ranges_layers_nesting_and_fading_in_decide_what_is_shown() {
    for css in [
        "#a { display: none } @media (width >= 40rem) { #a { display: block } #b { display: none } }",
        "#a { display: none; @media (width > 1px) { display: block } } #b { display: none; &:hover {} }",
        "@layer base { #a, #b { display: none } } .a { display: block }",
        "@layer low, high; @layer high { .a { display: block } } @layer low { #a, #b { display: none } }",
        "#a, #b { opacity: 0 } .a { animation: appear 1s forwards }",
    ] {
        let page = format!("<style>{css}</style><p id=a class=a>Hall<p id=b>Snow");
        let expected = ("Hall".into(), "Hidden text was left out: “Snow”.".into());
        assert_eq!(read("a.html", page).unwrap(), expected, "{css}");
    }
}

#[test]
#[should_panic(expected = "white text was kept with no note")]
fn text_that_a_class_or_a_function_makes_white_is_left_out_or_named() {
    let page = "<style>.pale { color: white }</style><p>Hall<p class=pale>Snow\
        <p style='color: rgb(255, 255, 255)'>Ice";
    let (text, notes) = read("a.html", page).unwrap();
    let is_handled = |word| !text.contains(word) || notes.contains(word);
    assert!(is_handled("Snow") && is_handled("Ice"), "white text was kept with no note");
}
