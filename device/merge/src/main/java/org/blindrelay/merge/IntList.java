package org.blindrelay.merge;

import java.util.Arrays;

/** A growable list of unboxed numbers. */
final class IntList {
  private int[] values;
  private int size;

  IntList() {
    this(4);
  }

  IntList(int capacity) {
    values = new int[capacity];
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

  /** Adds a range of another list. */
  void addAll(IntList other, int from, int to) {
    if (size + to - from > values.length) {
      values = Arrays.copyOf(values, 2 * size + to - from);
    }
    other.copy(from, values, size, to - from);
    size += to - from;
  }

  void addCodePoints(String text) {
    for (int i = 0; i < text.length(); i += Character.charCount(last())) {
      add(text.codePointAt(i));
    }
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

  /** Some of the values, as the code points of a string. */
  String codePoints(int from, int length) {
    return new String(values, from, length);
  }

  /** In a strictly ascending list, the index of the last value at most {@code value}, or -1. */
  int floor(int value) {
    int found = Arrays.binarySearch(values, 0, size, value);
    return found >= 0 ? found : -found - 2;
  }
}
