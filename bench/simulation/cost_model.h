// What the simulator charges for each activity.
#pragma once

namespace keylease::scheduler {

// journal/decisions/simulator.md says how the defaults were measured and how well they predict a
// cluster.
struct CostModel {
  // Adds a network to the delays, which are those of one machine by default.
  void AddRoundTrip(double round_trip_s) {
    message_delay_s += round_trip_s / 2;
    read_delay_s += 3 * round_trip_s;
    write_delay_s += 3 * round_trip_s;
    job_delay_s += 12 * round_trip_s;
  }
  // Measured compute time of an unprotected run over the plans' estimate.
  double compute_factor = 1.5;
  // In unprotected runs: two runs, one under a linear check, and the build of that check. See
  // journal/decisions/linear-check.md.
  double two_run_factor = 2.3;
  double checked_run_factor = 1.1;
  double check_build_factor = 2;
  // Of a long task under checks of its segments, if that is less than `two_run_factor`.
  double segmented_run_factor = 1.5;
  // The size of a check, per estimated second of its stages.
  double check_bytes_per_s = 0.55e9;
  // Core time on a worker.
  double task_overhead_s = 500e-6;
  double ciphertext_s_per_wire_byte = 3e-9;
  double encode_s_per_byte = 5e-9;
  double key_receive_s_per_resident_byte = 0.8e-9;
  double key_send_s_per_resident_byte = 0.4e-9;
  // Resident key bytes that all stores together deliver per second.
  double store_key_bytes_per_s = 8e9;
  // At which one worker receives keys, in bytes on the wire. Zero for no limit.
  double link_bytes_per_s = 0;
  // Delays that use no worker core.
  double message_delay_s = 300e-6;
  double read_delay_s = 1e-3;
  double write_delay_s = 4e-3;
  // Upload, acceptance, the commit of the outcome and download.
  double job_delay_s = 15e-3;
  // Until the coordinator detaches a worker that has crashed, and one that is paused.
  double crash_detection_s = 0.05;
  double pause_detection_s = 3;
  // From the loss of the leading coordinator until the workers attach to its successor.
  double takeover_s = 2.8;
};

}  // namespace keylease::scheduler
