/** The cold tier's buckets, in any S3-compatible store. */
@NullMarked
package org.blindrelay.store.s3;

import org.jspecify.annotations.NullMarked;
