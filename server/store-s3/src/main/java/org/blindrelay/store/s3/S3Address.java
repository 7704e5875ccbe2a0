package org.blindrelay.store.s3;

import java.net.URI;

/** All that it takes to use one bucket. Nothing is looked up anywhere else. */
public record S3Address(
    URI endpoint, String region, String bucket, String accessKey, String secretKey) {
  /** Leaves the keys out. */
  @Override
  public String toString() {
    return endpoint + "/" + bucket;
  }
}
