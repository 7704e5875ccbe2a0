package org.blindrelay.cli;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Marks a group whose subcommands {@link Main} adds, so that it can leave out those not asked for.
 * They are its {@code @Command} methods and the classes listed here. The group must set {@code
 * addMethodSubcommands = false}.
 */
@Retention(RetentionPolicy.RUNTIME)
@interface Verbs {
  Class<?>[] value() default {};
}
