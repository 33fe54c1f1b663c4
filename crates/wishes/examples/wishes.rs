//! `wishes 100..200` plays those seeds. `wishes 100` plays one, and tells its story.

use rayon::prelude::*;

fn main() -> std::process::ExitCode {
    let seeds = std::env::args().nth(1).expect("give a seed, or a range such as 100..200");
    let number = |text: &str| text.parse::<u64>().expect("a seed is a number");
    let seeds = match seeds.split_once("..") {
        Some((from, to)) => Vec::from_iter(number(from)..number(to)),
        None => vec![number(&seeds)],
    };
    if seeds.len() > 1 {
        std::panic::set_hook(Box::new(|_| ()));
    }
    let failed = seeds.par_iter().filter(|&&seed| {
        let played = corvid_wishes::play(seed);
        if seeds.len() == 1 {
            println!("{}", played.lines.join("\n"));
        }
        played.failure.inspect(|it| println!("seed {seed}: {}", it.replace('\n', " "))).is_some()
    });
    let failed = failed.count();
    println!("{failed} of {} seeds failed", seeds.len());
    u8::from(failed > 0).into()
}
