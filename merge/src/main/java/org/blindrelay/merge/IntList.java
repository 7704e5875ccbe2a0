package org.blindrelay.merge;

import java.util.Arrays;

/** A growable list of unboxed numbers. */
final class IntList {
  private int[] values;
  private int size;

  IntList() {
    values = new int[4];
  }

  /** Takes ownership of the array. */
  IntList(int[] values) {
    this.values = values;
    this.size = values.length;
  }

  int size() {
    return size;
  }

  int get(int index) {
    return values[index];
  }

  int last() {
    return values[size - 1];
  }

  void set(int index, int value) {
    values[index] = value;
  }

  void add(int value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, size + size / 2 + 4);
    }
    values[size++] = value;
  }

  void insert(int index, int value) {
    add(value);
    System.arraycopy(values, index, values, index + 1, size - 1 - index);
    values[index] = value;
  }

  void truncate(int length) {
    size = length;
  }

  void copy(int from, int[] target, int at, int length) {
    System.arraycopy(values, from, target, at, length);
  }

  /** In a strictly ascending list, the index of the last value at most {@code value}, or -1. */
  int floor(int value) {
    int found = Arrays.binarySearch(values, 0, size, value);
    return found >= 0 ? found : -found - 2;
  }
}
