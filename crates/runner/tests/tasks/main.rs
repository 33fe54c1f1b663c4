//! Real processes under a real warden. This program is also the warden, the synthetic program and
//! the node that one test kills.

mod checkpoints;
mod commands;
mod descendants;
mod disks;
mod doubts;
mod grants;
mod guards;
mod habits;
mod job;
mod known_issues;
mod limits;
mod mounts;
mod names;
mod ordinary;
mod outputs;
mod pauses;
mod refusals;
mod reuse;
mod rig;
mod sandbox;
mod shelf;
mod sizes;
mod synthetic;
mod tries;
mod views;
mod watching;

use std::env;
use std::path::PathBuf;
use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

use crate::rig::Rig;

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

/// Serves as the node of a test that has called [`rig::play`].
fn intercept() -> Option<ExitCode> {
    let (role, folder) = (env::args().nth(1)?, PathBuf::from(env::args().nth(2)?));
    let role = role.strip_prefix("play-")?;
    let rig = Rig::working_in(&folder);
    block_on(async {
        match role {
            "small" => disks::small(&rig, &folder).await,
            "full" => disks::full(&folder).await,
            "nearly-full" => disks::nearly_full(&folder).await,
            "briefly-full" => disks::briefly_full(&folder).await,
            "left-free" => disks::left_free(&folder).await,
            "just-fits" => disks::just_fits(&folder).await,
            "full-of-pages" => disks::full_of_pages(&rig, &folder).await,
            "full-of-files" => disks::full_of_files(&folder).await,
            "out-of-inodes" => disks::out_of_inodes(&rig, &folder).await,
            "uncounted" => disks::uncounted(&folder).await,
            "traffic" => disks::traffic(&rig).await,
            "traffic-on-disk" => known_issues::traffic_on_disk(&folder).await,
            "no-namespace" => doubts::no_namespace(&rig).await,
            "limited" => doubts::under_limits(&folder).await,
            "briefly-out-of-inodes" => disks::briefly_out_of_inodes(&folder).await,
            "soft-limits" => doubts::soft_limits(&rig).await,
            "hard-limit" => doubts::hard_limit(&rig).await,
            "later-mount" => mounts::later_mount(&folder).await,
            "private-mounts" => mounts::private_mounts(&folder).await,
            "reserving" => refusals::reserving(&folder).await,
            "closed-tmp" => refusals::closed_tmp(&rig).await,
            "closed-subfolder" => refusals::closed_subfolder(&rig).await,
            "semaphores" => refusals::semaphores(&rig).await,
            "unserved" => refusals::unserved(&rig).await,
            "device-and-proc" => guards::device_and_proc().await,
            "guarded-signals" => guards::guarded_signals(&rig).await,
            "unguarded-after-signal" => known_issues::unguarded_after_signal(&rig).await,
            "foreign-modes" => guards::foreign_modes(&rig).await,
            "foreign-priority" => guards::foreign_priority(&rig).await,
            "no-pid-namespace" => descendants::no_pid_namespace().await,
            "unguarded" => known_issues::unguarded(&rig).await,
            "hung-program" => mounts::hung_program(&folder).await,
            "naming" => habits::naming(rig).await,
            "left-in-tmp" => known_issues::left_in_tmp(&rig).await,
            "own-stop" => watching::own_stop(&rig, &folder).await,
            "paused-unseen" => known_issues::paused_unseen().await,
            "killed-twice" => known_issues::killed_twice().await,
            "no-listener" => refusals::no_listener(&rig).await,
            "no-sentry" => watching::no_sentry().await,
            "interrupted" => refusals::interrupted(&rig).await,
            "small-shm" => refusals::small_shm().await,
            "other-disk" => refusals::other_disk(&folder).await,
            "system-update" => checkpoints::system_update().await,
            "no-unshare" => doubts::no_unshare(&rig).await,
            "root" => commands::under_root().await,
            "sockets" => sandbox::sockets(true).await,
            "sockets-without-network" => sandbox::sockets(false).await,
            "settings" => sandbox::settings().await,
            "layouts" => grants::layouts(&folder).await,
            "secret-setting" => grants::secret_setting().await,
            "named-leftover" => grants::named_leftover().await,
            "patterns" => grants::patterns().await,
            "gaps" => grants::gaps(&folder).await,
            "changed-settings" => tries::changed_settings().await,
            "quiet" => reuse::quiet(&folder).await,
            "judged" => reuse::judged().await,
            "judged-for-sure" => reuse::judged_for_sure().await,
            "masked" => views::masked(&folder).await,
            "unwatched" => outputs::unwatched(&rig).await,
            _ => panic!("no such role: {role}"),
        }
    });
    Some(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    let role = corvid_runner::intercept().or_else(corvid_kinds::intercept).or_else(intercept);
    if let Some(code) = role.or_else(descendants::intercept) {
        return code;
    }
    let trials = trials! {
        checkpoints: [
            one_that_is_deleted_while_it_is_copied_is_kept,
            one_outlasts_a_shutdown_that_signals_the_task_first,
            an_update_of_the_system_begins_afresh,
            a_program_that_was_swapped_and_put_back_begins_afresh,
            that_of_a_failed_try_is_not_resumed,
            one_from_a_backup_is_not_resumed,
            known_issue_one_from_a_snapshot_is_resumed,
            only_what_was_declared_is_resumed_and_only_once,
            another_version_or_input_begins_afresh,
            one_is_resumed_after_its_kind_has_got_a_later_version,
            a_damaged_one_is_not_resumed,
            a_run_is_unsure_if_one_that_it_goes_on_from_was,
            the_oldest_makes_way,
            a_change_to_what_is_readable_begins_afresh,
            keeping_one_cuts_no_write_to_a_pipe_short,
            none_is_kept_of_a_try_whose_held_call_was_interrupted,
            one_that_follows_a_signal_from_outside_is_not_kept_or_unsure,
            a_brief_pause_after_one_is_kept_is_still_seen,
            one_that_can_never_be_kept_fails_the_task,
        ],
        commands: [
            an_archive_of_another_user_can_be_unpacked_under_root,
            a_scratch_file_may_be_named_after_the_output,
            the_output_and_the_checkpoints_are_out_of_the_programs_way,
            the_working_folder_lists_only_what_the_program_made,
            the_path_of_the_output_can_be_joined_and_cut_at_its_first_dot,
            output_arrives_from_every_folder_and_process,
            an_output_that_holds_its_path_is_the_same_on_every_node,
            a_variable_of_the_script_is_no_placeholder,
            a_placeholder_that_would_stay_as_text_fails_the_task,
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
            none_survives_warden_and_keeper_together,
            none_survives_both_where_there_are_mounts_but_no_pid_namespace,
            none_survives_the_next_start_of_a_node_that_was_killed_with_both,
            two_tasks_can_name_a_socket_alike,
        ],
        disks: [
            an_output_is_whole_or_does_not_fit_however_small_the_disk,
            a_run_on_a_full_disk_gives_no_result,
            no_sure_output_is_cut_though_others_fill_the_disk_between_two_checks,
            small_files_that_come_and_go_between_two_checks_cut_nothing,
            a_file_system_that_is_out_of_inodes_cuts_nothing,
            inodes_that_run_out_between_two_checks_cut_nothing,
            a_file_system_that_reports_no_room_or_inodes_is_not_taken_for_full,
            a_run_that_has_printed_nothing_leaves_the_disk_to_others,
            a_run_whose_files_just_fit_is_kept,
            many_files_do_not_put_off_the_check_of_room,
            writes_that_take_no_room_are_not_taken_for_a_full_disk,
        ],
        doubts: [
            a_run_during_which_its_cgroup_refused_a_process_gives_no_result,
            programs_run_in_a_container_that_refuses_every_unshare,
            no_limit_that_the_node_inherits_cuts_a_run,
            a_node_knows_whether_its_runs_are_sure,
            a_limit_that_is_passed_between_two_checks_fails_no_single_write,
            a_run_whose_files_outgrow_memory_starts_again_on_the_disk,
            a_mapped_scratch_file_is_no_cause_to_fail_however_fast_it_grows,
            files_may_take_half_of_the_memory_that_the_node_is_allowed,
            a_run_during_which_the_kernel_killed_for_memory_gives_no_result,
            a_kill_in_another_cgroup_costs_no_run,
            neither_a_closed_pipe_nor_the_wardens_own_kills_cost_a_try,
            a_run_whose_openings_were_held_up_is_unsure_only_if_one_was_interrupted,
            joblib_keeps_its_arrays_out_of_a_small_memory_limit,
        ],
        pauses: [
            a_run_ends_though_its_warden_is_stopped_and_never_continued,
            a_run_ends_though_a_debugger_holds_its_warden,
            a_run_ends_though_a_freezer_holds_its_warden,
            a_standstill_takes_nothing_from_the_time_limit,
            a_leap_of_the_clock_within_a_check_gives_no_result,
            a_run_that_somebody_else_pauses_does_not_count,
            a_pause_of_a_step_does_not_count_without_the_sandbox,
            a_kill_of_a_step_that_no_check_found_gives_no_sure_result,
            a_task_may_stop_a_young_step_of_its_own_and_let_it_go_on,
            a_pause_that_began_before_a_check_found_its_step_does_not_count,
            a_pause_of_the_first_process_after_the_last_check_does_not_count,
            a_run_during_which_the_clock_leaps_gives_no_result,
            a_suspendable_run_that_somebody_else_pauses_gives_its_result,
            a_pause_between_two_runs_costs_neither,
            a_run_that_its_node_suspends_gives_its_result,
        ],
        grants: [
            what_is_open_depends_on_neither_layout_nor_words,
            a_word_opens_no_secret_among_the_settings,
            a_scratch_path_in_the_command_works_as_by_hand_whatever_is_there,
            without_namespaces_a_run_that_would_change_such_a_path_gives_no_result,
            no_run_begins_to_which_a_granted_path_is_closed,
            a_closed_path_in_a_scratch_folder_is_not_taken_for_the_runs_own,
            neither_a_pattern_nor_a_stream_is_taken_for_a_closed_path,
            a_run_gives_no_result_if_a_granted_path_was_away_for_a_moment,
        ],
        guards: [
            a_task_sets_the_modes_and_times_of_its_own_files_only,
            no_try_counts_in_which_a_signal_failed_a_guarded_call,
            a_task_schedules_its_own_processes_only,
            a_task_with_a_device_writes_only_to_its_own_processes_in_proc,
        ],
        habits: [
            paths_can_be_cut_and_joined_as_by_hand,
            paths_can_be_cut_and_joined_without_namespaces,
            paths_can_be_cut_and_joined_on_a_disk_that_forgets_failed_lookups,
            no_program_sees_the_link_or_gets_dots_for_walking_past_it,
            on_a_disk_a_scratch_folder_named_proc_hides_no_join,
            a_program_that_removes_its_working_folder_can_join_or_cut,
            real_paths_are_the_same_on_every_node_that_has_namespaces,
            java_and_node_can_join_their_paths,
            small_inputs_can_be_linked_moved_and_edited,
            large_inputs_can_be_linked_moved_and_edited,
            no_signal_hides_that_an_input_is_moved,
            no_signal_takes_the_sorted_inputs_away,
            a_traced_try_sees_a_join_to_tmpdir,
            a_copy_under_the_path_of_an_input_is_not_that_input,
            an_input_under_another_name_or_none_is_no_output,
        ],
        known_issues: [
            on_a_forgetful_disk_a_program_that_takes_the_name_proc_and_joins_misses_its_file,
            without_namespaces_or_a_listener_a_task_changes_the_mode_of_another_file,
            without_namespaces_or_a_listener_a_program_finds_a_file_in_tmp_that_it_cannot_read,
            a_limit_that_is_lowered_and_restored_between_two_checks_goes_unseen,
            a_program_that_joins_and_lists_gets_a_path_with_dots,
            in_memory_a_short_lived_folder_named_proc_hides_a_join,
            java_and_node_hide_that_they_were_denied_the_hook,
            java_and_node_outgrow_a_workers_own_bound_if_they_print_its_error,
            without_namespaces_a_task_whose_signals_end_its_first_try_is_not_guarded,
            without_namespaces_the_real_path_of_the_working_folder_differs_between_nodes,
            a_signal_interrupts_an_opening_of_a_program_that_opens_standard_output,
            without_a_sentry_a_step_that_no_check_finds_is_paused_unseen,
            without_a_sentry_two_runs_agree_in_which_the_same_step_is_killed,
            on_tmpfs_writes_that_take_no_room_are_taken_for_a_full_disk,
        ],
        limits: [
            endless_writers_fail_beside_ordinary_tasks,
            default_limits_grow_with_what_the_fleet_has_learned,
            a_task_is_not_searched_while_it_sleeps_and_has_its_limits_once_it_wakes,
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
        mounts: [
            a_later_mount_is_read_only,
            a_run_is_drafted_though_the_mount_of_its_program_hangs,
            no_warden_keeps_a_disk_that_was_unmounted,
            a_run_whose_readable_folder_is_replaced_gives_no_result,
        ],
        names: [
            an_input_has_its_own_name_beside_its_companions,
            inputs_whose_names_collide_stay_apart,
            what_a_reader_writes_beside_its_input_is_thrown_away,
            a_second_try_finds_the_inputs_as_the_first_did,
            the_files_of_one_folder_come_from_one_reading,
            files_beside_inputs_count_as_scratch_files,
            an_input_that_is_linked_or_moved_is_no_scratch_file,
            the_output_has_the_extension_that_the_command_gives_it,
            a_side_file_that_would_be_dropped_fails_the_run,
            a_bundle_has_one_path_wherever_it_lies,
        ],
        ordinary: [
            programs_give_what_they_do_by_hand_or_no_sure_result_however_they_are_disturbed,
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
            bytes_that_depend_on_how_an_opening_is_taken_fail_the_run,
            nothing_is_printed_into_what_an_opening_has_left,
            the_only_opening_may_be_for_reading_and_writing,
            an_opening_may_seek_if_it_writes_all_of_the_output,
            processes_may_append_to_standard_output_at_once,
            standard_output_needs_no_inotify_watch,
            ordinary_programs_print_what_they_do_by_hand,
        ],
        refusals: [
            no_way_into_a_closed_tmp_goes_unseen,
            semaphores_work_alike_with_and_without_namespaces,
            a_run_gives_no_result_if_its_semaphores_cannot_be_served,
            no_call_is_held_in_the_try_that_counts_if_a_signal_could_interrupt_it,
            no_try_counts_whose_only_held_call_was_interrupted,
            without_a_listener_only_a_run_that_cannot_have_been_refused_counts,
            a_semaphore_is_not_charged_with_other_writes,
            a_run_that_cannot_reserve_its_room_gives_no_result,
            a_run_that_needs_tmp_gives_the_same_bytes_without_namespaces_or_none,
            a_run_that_fills_another_disk_gives_no_result,
        ],
        reuse: [
            access_follows_each_change_between_two_runs,
            access_follows_a_change_to_a_folder_that_had_long_been_quiet,
            the_shared_folders_are_as_new_after_any_task,
            the_warden_that_tells_of_doubts_makes_the_first_run,
            small_inputs_are_made_once_and_listed_in_order,
            a_tiny_run_makes_no_call_that_the_last_has_answered,
            a_run_needs_no_filter_of_its_own_where_connections_are_judged,
            a_task_without_the_sandbox_may_remove_its_folders,
            kinds_that_take_turns_keep_their_sandboxes,
            nothing_that_a_task_sets_on_its_folders_reaches_the_next,
        ],
        sandbox: [
            only_inputs_and_programs_are_readable,
            only_the_work_folder_is_writable,
            a_run_whose_device_is_closed_for_a_moment_gives_no_result,
            a_task_gets_the_device_of_its_kind_and_no_other,
            an_output_cannot_link_to_a_secret,
            a_task_reaches_its_own_sockets_and_no_others,
            a_failed_run_and_a_trial_name_what_was_refused,
            system_v_objects_of_others_are_closed,
            process_pools_work_on_shared_memory_of_their_own,
            sockets_fit_in_the_temporary_folder_however_long_the_path_of_the_node,
            a_kind_states_what_its_interpreter_needs,
            the_environment_is_clean,
            a_replaced_script_stays_readable,
            a_replaced_file_of_a_readable_folder_stays_readable,
            settings_are_open_as_far_as_every_user_may_read_them,
            a_kernel_without_landlock_is_refused,
        ],
        shelf: [
            a_kept_input_serves_later_runs_unless_it_was_changed_or_has_rotted,
            kept_inputs_stay_within_their_room,
        ],
        sizes: [
            threads_follow_the_cores_on_every_node,
            the_machine_seems_to_be_the_size_of_the_share,
            a_task_may_run_on_as_many_processors_as_it_has_cores,
            tasks_of_one_machine_take_processors_of_their_own,
            a_task_leaves_a_busy_processor_for_an_idle_one,
            a_kind_can_ask_for_more_threads,
            a_buffer_that_is_sized_by_the_machine_fits_the_memory_limit,
        ],
        synthetic: [
            the_output_is_the_answer,
            it_makes_no_progress_while_suspended,
            the_world_spoils_results_and_records_runs,
        ],
        tries: [
            every_try_gets_its_inputs_afresh,
            no_run_is_sure_whose_inputs_on_the_disk_have_changed,
            many_small_inputs_lie_on_the_disk_and_list_sorted,
            programs_give_what_they_do_by_hand_with_a_shutdown_at_each_checkpoint,
            a_survey_goes_on_after_a_shutdown_and_never_counts,
            a_changed_setting_matters_only_to_a_task_that_opens_it,
            java_and_node_are_never_cut_by_the_bounds_of_their_heaps,
            java_and_node_tell_of_a_full_heap_though_they_have_an_error_file,
            java_and_node_may_fill_a_heap_whose_bound_is_their_own,
            java_and_node_may_deny_themselves_the_hook,
            a_folder_of_many_inputs_can_be_renamed,
            paths_outlast_the_first_thread,
            a_bundle_is_a_plain_folder_whose_numbers_fit_32_bits,
        ],
        watching: [
            a_signal_that_a_step_ignores_cuts_none_of_its_calls,
            no_try_that_an_outsider_has_signalled_is_sure,
            no_try_is_sure_whose_step_was_paused_however_briefly,
            a_signal_that_a_step_ignores_costs_no_try,
            no_try_is_sure_in_which_a_limit_was_lowered,
            no_try_is_sure_in_which_a_check_found_a_lowered_limit,
            no_try_is_sure_to_which_a_debugger_has_attached,
            a_task_that_is_disturbed_in_every_try_is_left_to_another_node,
            a_tasks_own_signals_disturb_nothing,
            without_a_sentry_a_task_may_stop_its_own_steps_and_no_others,
            a_task_is_neither_traced_nor_given_the_nodes_rights,
        ],
        views: [
            inputs_have_one_time_mode_and_order,
            plain_gzip_gives_the_same_bytes_with_or_without_the_sandbox,
            mapped_inputs_take_none_of_the_memory_limit,
            a_node_under_a_shared_folder_still_gives_tasks_their_own,
            a_32_bit_program_runs_under_the_same_rules,
        ],
    };
    // CI runs those too, but a developer may lack their runtimes, or strace.
    let marked = |trial: Trial| {
        let needs_more =
            ["java_and_node", "makes_no_call"].iter().any(|it| trial.name().contains(it));
        trial.with_ignored_flag(needs_more)
    };
    libtest_mimic::run(&Arguments::from_args(), trials.into_iter().map(marked).collect())
        .exit_code()
}
