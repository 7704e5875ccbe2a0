package org.blindrelay.fleet.record;

/**
 * What some cores have done since their machine started, in milliseconds of all of them together.
 *
 * @param at when it was read
 * @param kernel system calls and interrupts, which is where sending and receiving is done
 * @param disk idle while a thread waited for the disk
 * @param stolen ready to run while the hypervisor ran something else
 */
public record CoreTimes(long at, long programs, long kernel, long disk, long stolen, long idle) {
  public long busy() {
    return programs + kernel;
  }

  public long all() {
    return busy() + disk + stolen + idle;
  }

  /** What they did after an earlier reading. */
  public CoreTimes since(CoreTimes earlier) {
    return new CoreTimes(
        at,
        programs - earlier.programs,
        kernel - earlier.kernel,
        disk - earlier.disk,
        stolen - earlier.stolen,
        idle - earlier.idle);
  }
}
