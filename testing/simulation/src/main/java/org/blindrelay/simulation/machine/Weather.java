package org.blindrelay.simulation.machine;

import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.blindrelay.wire.Frame;

/**
 * Something that the network does to frames for a while.
 *
 * @param route which senders and receivers it applies to
 * @param share the chance that it strikes a frame that it applies to
 */
public record Weather(
    Effect effect,
    BiPredicate<Program, Program> route,
    Predicate<Frame> frames,
    double share,
    long until) {

  /** What happens to a frame that is struck. */
  public enum Effect {
    /** It never arrives, though its link lives on. */
    LOSE,
    /** It arrives at some time before the weather ends, and later frames overtake it. */
    DELAY,
    /** It arrives when the weather ends, and later frames overtake it. */
    HOLD,
    /** It arrives on time, and again later. */
    DUPLICATE,
    /** It and all behind it wait for the weather to end, as do handshakes and closes. */
    STALL,
    /** Its link breaks. */
    RESET
  }
}
