//! Real processes under a real warden. This program is also the warden, the synthetic program and
//! the node that one test kills.

mod commands;
mod descendants;
mod job;
mod known_issues;
mod limits;
mod outputs;
mod rig;
mod sandbox;
mod synthetic;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

macro_rules! trials {
    ($($module:ident: [$($test:ident),* $(,)?],)*) => {
        vec![$($(Trial::test(concat!(stringify!($module), "::", stringify!($test)), || {
            block_on($module::$test());
            Ok(())
        })),*),*]
    };
}

fn block_on(test: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
}

fn main() -> ExitCode {
    let role =
        corvid_runner::intercept().or_else(corvid_kinds::intercept).or_else(outputs::intercept);
    if let Some(code) = role
        .or_else(sandbox::intercept)
        .or_else(descendants::intercept)
        .or_else(known_issues::intercept)
    {
        return code;
    }
    let trials = trials! {
        commands: [
            words_are_filled_in_without_a_shell,
            names_stay_inside_the_input_folder,
            standard_output_is_the_output_if_none_is_named,
            a_folder_passes_from_task_to_task,
            large_data_is_streamed,
            an_input_that_fails_its_check_starts_nothing,
            failures_give_their_reason,
            a_task_finds_nothing_of_the_one_before,
        ],
        descendants: [
            none_survives_the_end,
            none_survives_a_cancel,
            none_survives_the_time_limit,
            none_survives_the_node,
            none_survives_the_warden,
        ],
        known_issues: [
            descendants_survive_if_warden_and_keeper_are_killed_together,
            a_seek_in_standard_output_that_was_opened_again_lands_in_earlier_output,
            a_program_that_opens_standard_output_waits_for_a_helper_that_cannot_write_it,
            a_disk_that_others_fill_between_two_checks_goes_unnoticed,
        ],
        limits: [
            endless_writers_fail_beside_ordinary_tasks,
            default_limits_grow_with_what_the_fleet_has_learned,
            many_files_count_together,
            an_output_at_the_limit_is_kept,
            memory_is_limited_for_one_process_and_for_all,
            only_memory_that_is_really_used_counts,
            a_suspended_task_stands_still_and_so_does_its_time_limit,
            memory_counts_without_a_first_thread_or_a_mapping,
            scratch_files_without_a_name_count,
            shared_memory_is_not_held_to_the_output_limit,
            endless_nesting_fails_and_is_removed,
        ],
        outputs: [
            a_writer_that_outlives_the_program_is_awaited,
            a_writer_that_must_be_killed_fails_the_run,
            a_writer_that_has_yet_to_open_the_output_is_awaited,
            the_timer_of_a_watchdog_holds_nothing_up,
            a_program_that_takes_standard_output_for_a_file_gives_the_bytes_of_one,
            seeking_in_another_file_leaves_standard_output_alone,
            no_signal_cuts_a_write_short,
            opening_standard_output_again_goes_on_where_it_was,
            a_program_that_cannot_be_given_its_output_again_is_told_the_way_out,
            a_helper_without_standard_output_is_not_awaited,
            standard_output_is_no_file_of_the_program,
            a_program_that_would_not_wait_for_its_pipe_loses_nothing,
            a_run_on_a_full_disk_gives_no_result,
            ordinary_programs_print_what_they_do_by_hand,
        ],
        sandbox: [
            only_inputs_and_programs_are_readable,
            only_the_work_folder_is_writable,
            an_output_cannot_link_to_a_secret,
            there_is_no_network,
            system_v_objects_of_others_are_closed,
            process_pools_work_on_shared_memory_of_their_own,
            a_kind_states_what_its_interpreter_needs,
            the_environment_is_clean,
            a_replaced_script_stays_readable,
            a_replaced_file_of_a_readable_folder_stays_readable,
            the_settings_of_other_programs_are_closed_until_they_are_named,
            a_kernel_without_landlock_is_refused,
        ],
        synthetic: [
            the_output_is_the_answer,
            it_makes_no_progress_while_suspended,
            the_world_spoils_results_and_records_runs,
        ],
    };
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
