package org.blindrelay.tablet.screens;

import android.content.Context;
import android.graphics.Typeface;
import android.widget.Button;
import android.widget.EditText;
import android.widget.LinearLayout;
import android.widget.TextView;

/** Words and controls, one below the other. These screens must work where the pages do not. */
final class Column extends LinearLayout {
  Column(Context context, String title) {
    super(context);
    setOrientation(VERTICAL);
    setPadding(pixels(32), pixels(16), pixels(32), pixels(32));
    add(new TextView(context), title, 28).setTypeface(Typeface.DEFAULT_BOLD);
  }

  void heading(String words) {
    TextView heading = add(new TextView(getContext()), words, 22);
    heading.setTypeface(Typeface.DEFAULT_BOLD);
    heading.setPadding(0, pixels(16), 0, 0);
  }

  TextView text(String words) {
    return add(new TextView(getContext()), words, 18);
  }

  /** For what the user compares or copies. */
  void code(String words) {
    TextView code = text(words);
    code.setTypeface(Typeface.MONOSPACE);
    code.setTextIsSelectable(true);
  }

  EditText field(String hint, String given) {
    EditText field = add(new EditText(getContext()), given, 20);
    field.setHint(hint);
    field.setSingleLine();
    return field;
  }

  void button(String label, Runnable action) {
    Button button = add(new Button(getContext()), label, 18);
    button.setAllCaps(false);
    button.setMinHeight(pixels(56));
    button.setOnClickListener(view -> action.run());
  }

  private <T extends TextView> T add(T view, String words, int size) {
    view.setText(words);
    view.setTextSize(size);
    LayoutParams place = new LayoutParams(LayoutParams.MATCH_PARENT, LayoutParams.WRAP_CONTENT);
    place.topMargin = pixels(12);
    addView(view, place);
    return view;
  }

  private int pixels(int points) {
    return Math.round(points * getResources().getDisplayMetrics().density);
  }
}
