import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.Query;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.Space;
import org.blindrelay.client.Spreadsheets;

/** The library's part of timing/reports. It takes the form's file. */
class Reports extends Timer {
  public static void main(String[] args) throws IOException {
    String schema = Files.readString(Path.of(args[0]));
    byte[] rows = Files.readAllBytes(Path.of("rows.csv"));
    CsvOptions byPoint = CsvOptions.keyedBy("point");
    OutputStream nowhere = OutputStream.nullOutputStream();
    try (Device admin = open("admin")) {
      Space space = admin.space("library");
      Spreadsheets csv = space.spreadsheets();
      Document survey = space.document("survey");
      run("publish", () -> space.forms().publish(Form.parse(schema)));
      survey.put(Files.readString(Path.of("report.json")));
      run("appoint", () -> space.appointApprover("t1"));
      for (CsvOptions options : new CsvOptions[] {byPoint.withCheckOnly(true), byPoint}) {
        run(
            options.checkOnly() ? "preview" : "import a table",
            () -> csv.importTable("survey", "/readings", new ByteArrayInputStream(rows), options));
      }
      run("export a table", () -> csv.exportTable("survey", "/readings", nowhere));
      run("check", survey::problems);
      SignOff signed = once("sign", () -> survey.signOffs().sign(survey.heads(), ""));
      run("read the signed version", () -> survey.signOffs().read(signed.id()));
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      run("issue", () -> survey.signOffs().issue(signed.id(), file));
      run("verify", () -> IssuedReport.verify(new ByteArrayInputStream(file.toByteArray()), organization()));
      run("history with values", () -> survey.historyWithValues((revision, values) -> {}));
      run(
          "import documents",
          () -> csv.importDocuments(null, new ByteArrayInputStream(rows), byPoint));
      run("export a query", () -> csv.exportQuery(Query.all(), nowhere));
    }
  }
}
