// PDF files for the tests to attach.

/** The file that Chromium makes of `html` when it is printed. */
export async function printedPdf(browser, html) {
  const page = await browser.newPage();
  await page.setContent(html);
  return page.pdf().finally(() => page.close());
}

/** A filled-in form in Japanese, whose font is not embedded. With `hasPassword`, the empty password does not open it. */
export function handwrittenPdf({ japanese = "本", hasPassword = false, typedOn = "" }) {
  const codes = Buffer.from(japanese, "utf16le").swap16().toString("hex");
  const drawing = `BT /F 12 Tf 20 100 Td <${codes}> Tj ET`;
  const system = "/CIDSystemInfo << /Registry (Adobe) /Ordering (Japan1) /Supplement 2 >>";
  const objects = [
    "<< /Type /Catalog /Pages 2 0 R >>",
    "<< /Type /Pages /Kids [3 0 R] /Count 1 >>",
    "<< /Type /Page /Parent 2 0 R /MediaBox [0 0 200 200] /Contents 4 0 R /Annots [8 0 R 9 0 R] /Resources << /Font << /F 5 0 R >> >> >>",
    `<< /Length ${drawing.length} >>\nstream\n${drawing}\nendstream`,
    "<< /Type /Font /Subtype /Type0 /BaseFont /Mincho /Encoding /UniJIS-UCS2-H /DescendantFonts [6 0 R] >>",
    `<< /Type /Font /Subtype /CIDFontType0 /BaseFont /Mincho ${system} /FontDescriptor 7 0 R >>`,
    "<< /Type /FontDescriptor /FontName /Mincho /Flags 6 >>",
    "<< /Type /Annot /Subtype /Widget /Rect [20 20 180 40] /FT /Tx /T (f1) /TU (Card) /V (2471) >>",
    `<< /Type /Annot /Subtype /FreeText /Rect [60 96 180 112] /Contents (${typedOn}) >>`,
  ];
  const hash = `<${"5a".repeat(32)}>`;
  const lock = `/Encrypt << /Filter /Standard /V 1 /R 2 /O ${hash} /U ${hash} /P -4 >> /ID [<01> <01>]`;
  let [file, table] = ["%PDF-1.4\n", "0000000000 65535 f \n"];
  objects.forEach((object, index) => {
    table += `${String(file.length).padStart(10, "0")} 00000 n \n`;
    file += `${index + 1} 0 obj\n${object}\nendobj\n`;
  });
  const size = objects.length + 1;
  const trailer = `trailer\n<< /Size ${size} /Root 1 0 R ${hasPassword ? lock : ""} >>`;
  return Buffer.from(
    `${file}xref\n0 ${size}\n${table}${trailer}\nstartxref\n${file.length}\n%%EOF\n`,
  );
}
