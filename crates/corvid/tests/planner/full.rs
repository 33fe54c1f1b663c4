//! A home with too little room says so, wherever a planner looks.

use crate::support::Basin;

#[test]
fn a_home_that_has_no_room_for_a_result_names_its_full_disk() {
    let basin = Basin::with(
        "[[node]]\nname = 'home'\nrole = 'rover'\nstorage = '8 MB'\nslots = 0\n\
         [[node]]\nname = 'l{1..3}'\nrole = 'lander'\nstorage = '1 GB'\nslots = 1",
    );
    basin.put("l1", "raw", &"x".repeat(9_000_000));
    basin.write(
        "plan.toml",
        "name = 'p'\n[[tasks]]\nname = 't'\nkind = 'sort'\ninputs = ['raw']\nnear = 'l1'\n\
         runtime = '1s'\noutput_size = '9 MB'\ndeadline = '1h'",
    );
    basin.run("home", "submit plan.toml").exits(0).says("disk will be full");
    let full = "The disk of home is full: it needs 9 MB";
    basin.until("home", "status p", |ran| ran.mentions(full) && ran.mentions("accepted"));
    basin
        .until("home", "get --plan p -o out --timeout 1s", |ran| ran.mentions("on other nodes"))
        .says(full);
    for command in ["why t", "get t --timeout 1s"] {
        basin.run("home", command).says(full);
    }
    assert!(basin.fleet.node("home").log_tail().contains("the disk is full"));
    assert!(!basin.run("l1", "status p").mentions("full"));
}
